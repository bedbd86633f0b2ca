// Adds to a balance through updatable result sets, before and after another connection has changed the table.
// The driver builds its UPDATE from names that it caches by the table's OID and the column's number.
import java.sql.*;

public class Credit {
  public static void main(String[] arguments) throws Exception {
    try (Connection migration = DriverManager.getConnection(arguments[0], arguments[1], arguments[2]);
         Connection application = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      Statement statement = migration.createStatement();
      statement.execute("""
          CREATE TABLE wallet (id int PRIMARY KEY, early text, fee bigint, balance bigint);
          INSERT INTO wallet VALUES (1, '', 1, 100)""");
      credit(application);
      statement.execute("ALTER TABLE wallet DROP COLUMN early");
      credit(application);
      ResultSet row = statement.executeQuery("SELECT fee, balance FROM wallet");
      row.next();
      System.out.print("fee " + row.getLong(1) + ", balance " + row.getLong(2));
    }
  }

  static void credit(Connection connection) throws SQLException {
    ResultSet row = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
        .executeQuery("SELECT id, fee, balance FROM wallet");
    row.next();
    row.updateLong("balance", row.getLong("balance") + 10);
    row.updateRow();
  }
}
