import java.sql.*;
import java.time.*;
import java.util.Objects;

/** JDBC sends the zone of its machine on connecting. The argument is the URL of a node. */
public class TimeZones {
    static final LocalDateTime WALL = LocalDateTime.of(2026, 7, 1, 0, 30);
    static final Instant LOCAL = WALL.atZone(ZoneId.systemDefault()).toInstant();

    public static void main(String[] arguments) throws SQLException {
        try (Connection db = DriverManager.getConnection(arguments[0], "anybody", "")) {
            Statement plain = db.createStatement();
            plain.execute("CREATE TABLE t (n INT, at TIMESTAMPTZ, ts TIMESTAMP, day DATE)");
            plain.execute("INSERT INTO t VALUES (0, '2026-07-01 00:30', '2026-07-01 00:30', '2026-07-01')");
            PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?)");
            Object[] times = {WALL, Timestamp.from(LOCAL), LOCAL.atOffset(ZoneOffset.ofHours(-3))};
            for (int n = 1; n <= times.length; n++) {
                insert.setInt(1, n);
                insert.setObject(2, times[n - 1]);
                insert.setObject(3, WALL);
                insert.setDate(4, Date.valueOf("2026-07-01"));
                insert.execute();
            }

            PreparedStatement query = db.prepareStatement("""
                SELECT at, ts, day, CAST(at AS DATE) AS a, CAST(ts AS DATE) AS b, extract(hour FROM at) AS c,
                    date_trunc('day', at) AS d, ts AT TIME ZONE 'UTC' AT TIME ZONE ? AS e
                FROM t WHERE at = ? AND at > ? AND ts = ?""");
            // From the fifth time on, the driver keeps the statement and asks for binary values.
            for (int round = 0; round < 8; round++) {
                query.setString(1, "Asia/Tokyo");
                query.setObject(2, times[round % times.length]);
                query.setDate(3, Date.valueOf("2026-07-01"));
                query.setObject(4, WALL);
                int rows = 0;
                for (ResultSet row = query.executeQuery(); row.next(); rows++) {
                    same(row.getTimestamp(1).toInstant(), LOCAL);
                    same(row.getObject(2, OffsetDateTime.class), WALL.atOffset(ZoneOffset.UTC));
                    for (int column = 3; column <= 5; column++) {
                        same(row.getObject(column, LocalDate.class), WALL.toLocalDate());
                    }
                    same(row.getInt(6), 0);
                    same(row.getTimestamp(7).toInstant(), LOCAL.minusSeconds(1800));
                    same(row.getObject(8, LocalDateTime.class), WALL.plusHours(9));
                }
                same(rows, 4);
            }

            // As in Postgres, a TIMESTAMP column keeps the digits that a Timestamp has on this machine.
            PreparedStatement update = db.prepareStatement("UPDATE t SET ts = ?");
            update.setTimestamp(1, Timestamp.from(LOCAL));
            update.execute();
            ResultSet kept = plain.executeQuery("SELECT ts FROM t WHERE ts = '2026-07-01 00:30'");
            same(kept.next(), true);
            same(kept.getTimestamp(1), Timestamp.valueOf(WALL));
            plain.execute("DROP TABLE t");
        }
    }

    static void same(Object found, Object expected) {
        if (!Objects.equals(found, expected)) {
            throw new AssertionError("expected " + expected + ", but found " + found);
        }
    }
}
