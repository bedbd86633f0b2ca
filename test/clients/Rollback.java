import java.sql.*;

/** Inserts a row with autocommit off, once a line comes, and rolls back. It never commits. */
public class Rollback {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      connection.createStatement().execute("SET statement_timeout = 60");
      connection.setAutoCommit(false);
      System.out.println("ready");
      System.in.read();
      try {
        connection.createStatement().execute("INSERT INTO t VALUES (1)");
      } catch (SQLException error) {
        System.out.println(error.getSQLState());
      }
      connection.rollback();
      System.out.println("rolled back");
    }
  }
}
