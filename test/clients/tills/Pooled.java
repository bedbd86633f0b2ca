import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Scanner;

/** JDBC with autosave, behind a pool that restores the schema of each connection that comes back. */
public class Pooled {
  static void insert(Connection connection, int payment, int number) throws SQLException {
    try (var statement = connection.prepareStatement("INSERT INTO public.leg VALUES (?, ?)")) {
      statement.setInt(1, payment);
      statement.setInt(2, number);
      statement.execute();
    }
  }

  static String pay(HikariDataSource pool, int payment) {
    String told = null;
    try (var connection = pool.getConnection()) {
      if (!"public".equals(connection.getSchema())) return "borrowed the schema of another";
      connection.setSchema("pg_catalog");
      connection.setAutoCommit(false);
      insert(connection, payment, 1);
      try {
        insert(connection, payment, 1);
      } catch (SQLException error) {
        if (!"23505".equals(error.getSQLState())) throw error;
      }
      insert(connection, payment, 2);
      connection.commit();
      told = "committed 1 2";
    } catch (SQLException error) {
      if (told == null) told = "failed " + error.getSQLState();
    }
    return told;
  }

  public static void main(String[] words) {
    var settings = new HikariConfig();
    var environment = System.getenv();
    settings.setJdbcUrl("jdbc:postgresql://%s:%s/%s?sslmode=disable&autosave=always&cleanupSavepoints=true"
        .formatted(environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE")));
    settings.setUsername(environment.get("PGUSER"));
    settings.setPassword(environment.get("PGPASSWORD"));
    settings.setMaximumPoolSize(1);
    settings.setSchema("public");
    try (var pool = new HikariDataSource(settings)) {
      System.out.println("ready");
      for (var input = new Scanner(System.in); input.hasNextInt();) System.out.println(pay(pool, input.nextInt()));
    }
  }
}
