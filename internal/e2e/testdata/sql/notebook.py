"""Reads the table scada as a notebook would, through the driver that the first argument names. The second is the server's URL."""

import datetime
import sys

driver, url = sys.argv[1:]
RANKING = "SELECT turbine, max(power) AS most FROM scada WHERE time >= {} GROUP BY turbine ORDER BY most DESC"
SINCE = datetime.datetime(2026, 3, 1, tzinfo=datetime.timezone.utc)


def use_psycopg():
    import psycopg

    with psycopg.connect(url) as connection:
        for binary in False, True:
            for prepare in False, True:
                print(connection.execute(RANKING.format("%s"), [SINCE], binary=binary, prepare=prepare).fetchall())
        print(connection.execute("SELECT count(*), avg(time_ns %% 7) FROM scada WHERE turbine = ANY(%s) AND power > %s", [["T1"], 1.5]).fetchall())
        try:
            with connection.transaction():
                connection.execute("DELETE FROM scada")
        except psycopg.errors.FeatureNotSupported:
            print("read-only")
        with connection.cursor("rows") as cursor:
            cursor.itersize = 2
            print([power for power, in cursor.execute("SELECT power FROM scada ORDER BY time, turbine")])
        with connection.cursor().copy("COPY (SELECT time, mode FROM scada WHERE mode > '' ORDER BY 1) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["timestamptz", "text"])
            print([(time.isoformat(), mode) for time, mode in copy.rows()])


def use_sqlalchemy():
    import pandas
    import sqlalchemy

    engine = sqlalchemy.create_engine(url.replace("postgresql:", "postgresql+psycopg:") if sqlalchemy.__version__ >= "2" else url)
    inspector = sqlalchemy.inspect(engine)
    print(inspector.get_schema_names(), inspector.get_table_names(), inspector.get_view_names(), inspector.has_table("none"))
    scada = sqlalchemy.Table("scada", sqlalchemy.MetaData(), autoload_with=engine)
    print([(column.name, column.type.python_type.__name__, column.nullable) for column in scada.columns])
    print(pandas.read_sql(sqlalchemy.text(RANKING.format(":since")), engine, params={"since": SINCE}).values.tolist())
    frame = pandas.read_sql_table("scada", engine)
    print(frame.shape, frame.power.sum(), frame.time.min().isoformat())


def use_adbc():
    import adbc_driver_postgresql.dbapi

    with adbc_driver_postgresql.dbapi.connect(url) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT * FROM scada ORDER BY time, turbine")
        table = cursor.fetch_arrow_table()
        print([f"{field.name} {field.type}" for field in table.schema], table["power"].to_pylist())
        cursor.execute("SELECT power FROM scada WHERE false")
        print(cursor.fetchall(), connection.adbc_get_table_schema("scada").names)
        catalogues = connection.adbc_get_objects(db_schema_filter="public").read_all().to_pylist()
        schemas = [schema for catalogue in catalogues for schema in catalogue["catalog_db_schemas"] or []]
        print([(table["table_name"], len(table["table_columns"])) for schema in schemas for table in schema["db_schema_tables"]])


def use_odbc():
    import urllib.parse

    import pyodbc

    at = urllib.parse.urlparse(url)
    for options in "", "UseDeclareFetch=1;Fetch=2":
        connection = pyodbc.connect(f"Driver=PostgreSQL Unicode;Server={at.hostname};Port={at.port};Database={at.path[1:]};Uid={at.username};{options}")
        cursor = connection.cursor()
        print([table.table_name for table in cursor.tables()], [(column.column_name, column.type_name) for column in cursor.columns("scada")])
        print(cursor.primaryKeys("scada").fetchall(), cursor.foreignKeys("scada").fetchall(), cursor.statistics("scada").fetchall())
        print([tuple(row) for row in cursor.execute(RANKING.format("?"), SINCE.replace(tzinfo=None))])
        print([row.power for row in cursor.execute("SELECT * FROM scada ORDER BY time, turbine")])
        connection.close()


globals()["use_" + driver]()
