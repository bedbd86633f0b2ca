// Uses JDBC as an application would, and prints all that it sees. test_jdbc.py compares what it prints
// against Spillway with what it prints against PostgreSQL.
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

public class Tour {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      connection.createStatement().execute("""
          CREATE TABLE entry (id serial PRIMARY KEY, account bigint NOT NULL, amount numeric(12, 2), memo varchar(20),
                              day date, at timestamptz, key uuid, blob bytea, ok boolean, UNIQUE (account, memo));
          CREATE INDEX ON entry (amount DESC)""");
      insert(connection);
      readInPortions(connection);
      recoverFromAnError(connection);
      describe(connection);
    }
  }

  // From the fifth use on, the driver prepares a statement on the server and switches to binary formats.
  static void insert(Connection connection) throws SQLException {
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO entry (account, amount, memo, day, at, key, blob, ok) VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        Statement.RETURN_GENERATED_KEYS);
    for (int i = 0; i < 12; i++) {
      insert.setLong(1, i);
      insert.setBigDecimal(2, BigDecimal.valueOf(i * 1001 - 5000, 2));
      insert.setString(3, i % 3 == 0 ? null : "it's " + i);
      insert.setObject(4, LocalDate.of(2024, 2, 29).plusDays(i));
      insert.setTimestamp(5, Timestamp.from(Instant.ofEpochMilli(1_700_000_000_123L * i / 11)));
      insert.setObject(6, new UUID(i, -i));
      insert.setBytes(7, new byte[] {0, (byte) i, -1});
      insert.setBoolean(8, i % 2 == 0);
      insert.addBatch();
    }
    System.out.println(Arrays.toString(insert.executeBatch()));
    print(insert.getGeneratedKeys(), "id");
  }

  static void readInPortions(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    System.out.println(connection.getTransactionIsolation() + " " + connection.getSchema() + " " + connection.isValid(60));
    PreparedStatement select = connection.prepareStatement("SELECT * FROM entry WHERE account >= ? ORDER BY id");
    select.setFetchSize(5);
    for (int from = 0; from < 8; from++) {
      select.setInt(1, from);
      print(select.executeQuery(), "id", "account", "amount", "memo", "day", "at", "key", "blob", "ok");
    }
    ResultSetMetaData columns = select.getMetaData();
    for (int i = 1; i <= columns.getColumnCount(); i++) {
      System.out.println(columns.getColumnTypeName(i) + " " + columns.getPrecision(i) + " " + columns.isNullable(i));
    }
    connection.commit();
  }

  static void recoverFromAnError(Connection connection) throws SQLException {
    Statement statement = connection.createStatement();
    System.out.println(statement.executeUpdate("DELETE FROM entry WHERE ok"));
    Savepoint savepoint = connection.setSavepoint();
    try {
      statement.executeUpdate("UPDATE entry SET account = NULL");
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
      connection.rollback(savepoint);
    }
    connection.commit();
    print(statement.executeQuery("SELECT count(*), sum(amount) FROM entry"), "count", "sum");
  }

  static void describe(Connection connection) throws SQLException {
    DatabaseMetaData catalog = connection.getMetaData();
    print(catalog.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
    print(catalog.getColumns(null, null, "entry", "%"), "COLUMN_NAME", "DATA_TYPE", "TYPE_NAME", "COLUMN_SIZE",
          "NULLABLE", "COLUMN_DEF", "ORDINAL_POSITION", "IS_AUTOINCREMENT");
    print(catalog.getPrimaryKeys(null, null, "entry"), "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
    print(catalog.getIndexInfo(null, null, "entry", false, false), "INDEX_NAME", "NON_UNIQUE", "ORDINAL_POSITION",
          "COLUMN_NAME", "ASC_OR_DESC");
    print(catalog.getImportedKeys(null, null, "entry"), "FK_NAME");
    print(catalog.getSchemas(null, "pub%"), "TABLE_SCHEM");
  }

  static void print(ResultSet rows, String... columns) throws SQLException {
    while (rows.next()) {
      Object[] values = new Object[columns.length];
      for (int i = 0; i < columns.length; i++) values[i] = rows.getObject(columns[i]);
      System.out.println(Arrays.deepToString(values));
    }
  }
}
