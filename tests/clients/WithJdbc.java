import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;
import org.postgresql.PGConnection;

/** The JDBC driver against the stores that $SNAPDEX_JDBC names, in each of its ways of talking. */
class WithJdbc {
    static final String TITLE = "it's \"\u00e9\" \\ \ud83d\udc4d red";
    static final String[] TAGS = {"a,b", null, "", "\"{}\\"};
    static final BigDecimal PRICE = new BigDecimal("-12345678901234567890.0100");
    static final OffsetDateTime NOON = OffsetDateTime.parse("2026-07-01T12:00:00.000250Z");

    public static void main(String[] arguments) throws Exception {
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Kolkata"));
        for (String options : List.of("", "prepareThreshold=-1", "preferQueryMode=simple",
                "reWriteBatchedInserts=true&autosave=conservative&targetServerType=primary",
                "stringtype=unspecified&loadBalanceHosts=true&binaryTransfer=false")) {
            System.out.println("with [" + options + "]");
            String url = System.getenv("SNAPDEX_JDBC") + "?user=postgres&password=" + System.getenv("PGPASSWORD") + "&" + options;
            try (Connection db = DriverManager.getConnection(url);
                    Connection other = DriverManager.getConnection(url)) {
                create(db);
                types(db);
                batches(db);
                transactions(db, other);
                copyAndFetch(db);
            }
        }
    }

    static void create(Connection db) throws SQLException {
        expect(true, db.isValid(120));
        expect(15, db.getMetaData().getDatabaseMajorVersion());
        expect(Connection.TRANSACTION_READ_COMMITTED, db.getTransactionIsolation());
        run(db, "DROP TABLE IF EXISTS stock; CREATE TABLE stock (id bigint PRIMARY KEY, title text,"
                + " tags text[], count integer, weight double precision, price numeric(30,4),"
                + " sold boolean, added timestamptz)");
        try (PreparedStatement create = db.prepareStatement("SELECT snapdex.create_index(?, ?)")) {
            create.setString(1, "stock");
            create.setString(2, "{\"mappings\": {\"properties\": {\"title\": {\"type\": \"text\"}}}}");
            create.execute();
        }
    }

    /** After five uses the driver names a statement, and turns to binary. */
    static void types(Connection db) throws SQLException {
        try (PreparedStatement insert = db.prepareStatement("INSERT INTO stock VALUES (?,?,?,?,?,?,?,?)");
                PreparedStatement select = db.prepareStatement(
                        "SELECT * FROM stock WHERE id = ANY (?) AND added <= ? AND price < ?")) {
            for (long id = 0; id < 8; id++) {
                insert.setLong(1, id);
                insert.setString(2, TITLE);
                insert.setArray(3, db.createArrayOf("text", TAGS));
                insert.setInt(4, Integer.MIN_VALUE);
                insert.setDouble(5, 0.1);
                insert.setBigDecimal(6, PRICE);
                insert.setBoolean(7, true);
                insert.setObject(8, id % 2 == 0 ? NOON : Timestamp.from(NOON.toInstant()));
                expect(1, insert.executeUpdate());

                select.setObject(1, new long[] {id, -1});
                select.setTimestamp(2, Timestamp.from(NOON.toInstant()));
                select.setInt(3, 0);
                ResultSet row = first(select.executeQuery());
                expect(List.of(id, TITLE, Integer.MIN_VALUE, 0.1, PRICE, true),
                        List.of(row.getObject(1), row.getObject(2), row.getObject(4),
                                row.getObject(5), row.getObject(6), row.getObject(7)));
                expect(Arrays.asList(TAGS), Arrays.asList((String[]) row.getArray("tags").getArray()));
                expect(NOON, row.getObject("added", OffsetDateTime.class));
                ResultSetMetaData columns = row.getMetaData();
                expect(List.of(30, 4), List.of(columns.getPrecision(6), columns.getScale(6)));
                expect("int8", columns.getColumnTypeName(1));
            }
            int[] types = {Types.VARCHAR, Types.ARRAY, Types.INTEGER, Types.DOUBLE, Types.NUMERIC,
                    Types.BOOLEAN, Types.TIMESTAMP_WITH_TIMEZONE};
            for (int at = 0; at < types.length; at++) {
                insert.setNull(at + 2, types[at]);
            }
            insert.setLong(1, 8);
            expect(1, insert.executeUpdate());
        }
        expect(8, found(db));
        expect(9, run(db, "DELETE FROM stock"));
    }

    static void batches(Connection db) throws SQLException {
        db.setAutoCommit(false);
        String sql = "INSERT INTO stock (id, title) VALUES (?, 'red')";
        try (PreparedStatement insert = db.prepareStatement(sql)) {
            for (int id = 0; id < 1000; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            expect(1000, insert.executeBatch().length);
            db.commit();
            for (int id : new int[] {1000, 0, 1001}) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            expectState("23505", insert::executeBatch);
            db.rollback();
        }
        try (PreparedStatement insert = db.prepareStatement(sql, new String[] {"id"})) {
            insert.setInt(1, -5);
            insert.executeUpdate();
            expect(-5L, first(insert.getGeneratedKeys()).getLong(1));
        }
        db.rollback();
        expect(1000, found(db));
        db.commit();
    }

    static void transactions(Connection db, Connection other) throws SQLException {
        db.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        expect(100, run(db, "DELETE FROM stock WHERE id < 100"));
        Savepoint savepoint = db.setSavepoint();
        expect(100, run(db, "UPDATE stock SET title = 'blue' WHERE id < 200"));
        expect(List.of(800, 1000), List.of(found(db), found(other)));
        db.rollback(savepoint);
        db.releaseSavepoint(savepoint);
        run(other, "DELETE FROM stock WHERE id = 999");
        expect(900, found(db));
        db.commit();
        expect(899, found(db));

        run(other, "UPDATE stock SET count = 1 WHERE id = 500");
        expectState("40001", () -> run(db, "DELETE FROM stock WHERE id = 500"));
        db.rollback();
        expectState("22023", () -> run(other, "SELECT snapdex.search('stock', '{')"));
        db.setReadOnly(true);
        expectState("25006", () -> run(db, "DELETE FROM stock"));
        db.rollback();
        db.setReadOnly(false);
    }

    static void copyAndFetch(Connection db) throws Exception {
        var lines = new StringReader("1,\"red, too\"\n2,\n");
        var copy = db.unwrap(PGConnection.class).getCopyAPI();
        expect(2L, copy.copyIn("COPY stock (id, title) FROM STDIN WITH CSV", lines));
        expect(900, found(db));
        try (Statement select = db.createStatement()) {
            select.setFetchSize(64);
            int count = 0;
            for (ResultSet rows = select.executeQuery("SELECT id FROM stock"); rows.next();) {
                count++;
            }
            expect(901, count);
        }
        db.commit();
    }

    /** How many rows a search finds to be red. */
    static int found(Connection db) throws SQLException {
        String total = "SELECT snapdex.search(?, ?) -> 'hits' -> 'total' ->> 'value'";
        try (PreparedStatement search = db.prepareStatement(total)) {
            search.setString(1, "stock");
            search.setString(2, "{\"query\": {\"match\": {\"title\": \"red\"}}}");
            return first(search.executeQuery()).getInt(1);
        }
    }

    static int run(Connection db, String sql) throws SQLException {
        try (Statement statement = db.createStatement()) {
            statement.execute(sql);
            return statement.getUpdateCount();
        }
    }

    static ResultSet first(ResultSet rows) throws SQLException {
        expect(true, rows.next());
        return rows;
    }

    static void expect(Object expected, Object found) {
        if (!expected.equals(found)) {
            throw new AssertionError("expected " + expected + ", but found " + found);
        }
    }

    interface Action {
        Object run() throws SQLException;
    }

    static void expectState(String state, Action action) {
        try {
            expect(state, action.run());
        } catch (SQLException error) {
            expect(state, error.getSQLState());
        }
    }
}
