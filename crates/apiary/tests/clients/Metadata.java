import java.sql.*;
import java.util.Arrays;

/** Prints what JDBC finds out about the table `keyed`, as DBeaver and Metabase ask it, and writes a batch. */
public class Metadata {
  static String all(ResultSet rows, String column) throws SQLException {
    StringBuilder values = new StringBuilder();
    while (rows.next()) values.append(" ").append(rows.getString(column));
    return values.toString();
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection db = DriverManager.getConnection(arguments[0], "anybody", "")) {
      DatabaseMetaData about = db.getMetaData();
      System.out.println("schemas" + all(about.getSchemas(), "TABLE_SCHEM"));
      System.out.println("tables" + all(about.getTables(null, "public", "keyed%", new String[] {"TABLE"}), "TABLE_NAME"));
      System.out.println("columns" + all(about.getColumns(null, "public", "keyed", "%"), "TYPE_NAME"));
      System.out.println("key" + all(about.getPrimaryKeys(null, "public", "keyed"), "COLUMN_NAME"));
      System.out.println("index" + all(about.getIndexInfo(null, "public", "keyed", false, true), "COLUMN_NAME"));
      System.out.println("foreign keys" + all(about.getImportedKeys(null, "public", "keyed"), "FK_NAME"));
      System.out.println("functions" + all(about.getFunctions(null, "public", "%"), "FUNCTION_NAME"));
      System.out.println("types " + all(about.getTypeInfo(), "TYPE_NAME").contains(" float8"));

      db.createStatement().execute("CREATE TABLE batched (n INT)");
      PreparedStatement insert = db.prepareStatement("INSERT INTO batched VALUES (?)");
      for (int n = 0; n < 300; n++) {
        insert.setInt(1, n);
        insert.addBatch();
      }
      System.out.println("batch " + Arrays.stream(insert.executeBatch()).sum());
    }
  }
}
