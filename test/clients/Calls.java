// Calls three routines with the argument 5 through CallableStatement, and prints each result or SQLSTATE.
import java.sql.*;

class Calls {
  static void call(Connection connection, String text, int out, int type) {
    try (CallableStatement call = connection.prepareCall(text)) {
      call.registerOutParameter(out, type);
      call.setInt(3 - out, 5);
      call.execute();
      System.out.println(call.getObject(out));
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
    }
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      connection.createStatement().execute("CREATE PROCEDURE twice(i int, OUT o int) LANGUAGE plpgsql AS 'BEGIN o = 2 * i; END'");
      call(connection, "{? = call abs(?)}", 1, Types.INTEGER);
      call(connection, "CALL twice(?, ?)", 2, Types.INTEGER);
      call(connection, "{? = call jsonb_build_array(?)}", 1, Types.OTHER);
      connection.createStatement().execute("DROP PROCEDURE twice");
    }
  }
}
