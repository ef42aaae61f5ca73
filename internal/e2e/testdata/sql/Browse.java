import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

/** Browses the table scada as a database tool would. The argument is the server's URL. */
public class Browse {
    public static void main(String[] args) throws SQLException {
        try (Connection connection = DriverManager.getConnection(args[0])) {
            DatabaseMetaData about = connection.getMetaData();
            System.out.println(about.getDatabaseMajorVersion() + " " + connection.getSchema() + " " + connection.isValid(0));
            print(about.getCatalogs(), "TABLE_CAT");
            print(about.getSchemas(), "TABLE_SCHEM");
            print(about.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME");
            print(about.getColumns(null, "public", "scada", "%"), "COLUMN_NAME", "TYPE_NAME", "IS_NULLABLE");
            print(about.getPrimaryKeys(null, "public", "scada"), "COLUMN_NAME");
            print(about.getImportedKeys(null, "public", "scada"), "FK_NAME");
            print(about.getIndexInfo(null, "public", "scada", false, true), "INDEX_NAME");
            print(about.getProcedures(null, "public", "%"), "PROCEDURE_NAME");
            System.out.println(about.getTypeInfo().next());

            connection.setReadOnly(true);
            connection.setAutoCommit(false);
            PreparedStatement ranking = connection.prepareStatement(
                "SELECT turbine, max(power) AS most FROM scada WHERE time >= ? AND site <> ? GROUP BY turbine ORDER BY most DESC LIMIT ?");
            ranking.setFetchSize(1);
            Set<String> answers = new HashSet<>();
            for (int run = 0; run < 7; run++) { // after five, the driver names the statement and asks for binary values
                ranking.setObject(1, OffsetDateTime.parse("2026-03-01T00:00:00Z"));
                ranking.setString(2, "west");
                ranking.setInt(3, 5);
                answers.add(rows(ranking.executeQuery(), "turbine", "most").toString());
            }
            System.out.println(answers.iterator().next() + " " + ranking.getMetaData().getColumnTypeName(2) + " " + answers.size());
            connection.commit();
        }
    }

    static List<String> rows(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(" ");
            for (String column : columns) {
                row.add(String.valueOf(result.getObject(column)));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    static void print(ResultSet result, String... columns) throws SQLException {
        System.out.println(rows(result, columns));
    }
}
