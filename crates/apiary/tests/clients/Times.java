import java.sql.*;
import java.time.*;
import java.util.*;

/** Stores wall-clock times in every way that JDBC has, and prints what it is told. The arguments are a URL, and the times. */
public class Times {
    interface Setter {
        void set(PreparedStatement statement, int at, LocalDateTime time) throws SQLException;
    }

    static final List<Setter> SETTERS = List.of(
        (statement, at, time) -> statement.setTimestamp(at, Timestamp.valueOf(time)),
        (statement, at, time) -> statement.setTimestamp(at, Timestamp.valueOf(time), Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo"))),
        (statement, at, time) -> statement.setObject(at, time),
        (statement, at, time) -> statement.setDate(at, java.sql.Date.valueOf(time.toLocalDate())));

    public static void main(String[] arguments) throws SQLException {
        List<LocalDateTime> times = Arrays.stream(arguments).skip(1).map(LocalDateTime::parse).toList();
        try (Connection db = DriverManager.getConnection(arguments[0], "lab", "")) {
            PreparedStatement insert = db.prepareStatement("INSERT INTO times VALUES (?, ?, ?)");
            PreparedStatement query = db.prepareStatement("""
                SELECT min(ts), max(at), date_trunc('day', max(ts)), ?::timestamp, array_agg(ts ORDER BY n)
                FROM times WHERE ts >= ? AND at >= ?""");
            int n = 0;
            for (Setter setter : SETTERS) {
                for (LocalDateTime time : times) {
                    insert.setInt(1, n++);
                    setter.set(insert, 2, time);
                    setter.set(insert, 3, time);
                    insert.addBatch();
                }
                insert.executeBatch();
                // From the fifth time on, the driver keeps the statement and asks for binary values.
                for (LocalDateTime time : times) {
                    for (int at = 1; at <= 3; at++) {
                        setter.set(query, at, time);
                    }
                    ResultSet row = query.executeQuery();
                    row.next();
                    for (int at = 1; at <= 4; at++) {
                        System.out.println(row.getMetaData().getColumnTypeName(at) + " " + row.getTimestamp(at));
                    }
                    System.out.println(Arrays.toString((Object[]) row.getArray(5).getArray()));
                }
            }
            for (ResultSet column = db.getMetaData().getColumns(null, null, "times", null); column.next();) {
                System.out.println(column.getString("TYPE_NAME"));
            }
        }
    }
}
