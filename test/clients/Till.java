import java.sql.*;
import java.util.Scanner;

// For each id on its input, reads that row's balance in a transaction, and prints it or the error.
public class Till {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
         PreparedStatement read = connection.prepareStatement("SELECT id * balance FROM t WHERE id = ?")) {
      connection.setAutoCommit(false);
      for (Scanner ids = new Scanner(System.in); ids.hasNextInt();) {
        try {
          read.setInt(1, ids.nextInt());
          ResultSet rows = read.executeQuery();
          String balance = rows.next() ? rows.getString(1) : "none";
          connection.commit();
          System.out.println(balance);
        } catch (SQLException error) {
          try {
            connection.rollback();
          } catch (SQLException refusedToo) {
            error.setNextException(refusedToo);
          }
          System.out.println(error.getSQLState());
        }
      }
    }
  }
}
