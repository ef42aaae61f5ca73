"""Adds the server at a URL to a new Superset, then the table scada, and asks for its charts, all through Superset's own API."""

import contextlib
import os
import pathlib
import sys
import tempfile

home = tempfile.TemporaryDirectory()
settings = pathlib.Path(home.name, "settings.py")
settings.write_text(f"SECRET_KEY = {os.urandom(24).hex()!r}\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False\nLOG_LEVEL = 'ERROR'\n")
os.environ.update(SUPERSET_HOME=home.name, SUPERSET_CONFIG_PATH=str(settings))


def start():
    import flask_migrate
    from superset.app import create_app
    from superset.extensions import appbuilder

    app = create_app()
    with app.app_context():
        flask_migrate.upgrade()
        appbuilder.add_permissions(update_perms=True)
        security = appbuilder.sm
        security.sync_role_definitions()
        security.add_user("me", "me", "me", "me@localhost", security.find_role("Admin"), "me")
    client = app.test_client()
    token = client.post("/api/v1/security/login", json={"username": "me", "password": "me", "provider": "db"}).json["access_token"]
    client.environ_base["HTTP_AUTHORIZATION"] = "Bearer " + token
    return client


def ask(path, body=None):
    answer = client.open("/api/v1/" + path, method="POST" if body else "GET", json=body)
    assert answer.status_code < 300, (path, answer.text)
    return answer.json


def chart(**query):
    metric = {"expressionType": "SIMPLE", "aggregate": "AVG", "column": {"column_name": "power"}, "label": "power"}
    days = {"col": "time", "op": "TEMPORAL_RANGE", "val": "2026-03-01 : 2026-03-03"}
    query = {"metrics": [metric], "orderby": [[metric, False]], "filters": [days], "series_limit_metric": metric, **query}
    result = ask("chart/data", {"datasource": {"id": dataset, "type": "table"}, "queries": [query]})["result"][0]
    return [list(row.values()) for row in result["data"]], "JOIN" in result["query"]


with contextlib.redirect_stdout(sys.stderr):
    client = start()
connection = {"database_name": "Shardline", "sqlalchemy_uri": sys.argv[1]}
ask("database/test_connection/", connection)
database = ask("database/", connection)["id"]
print(sorted(ask(f"database/{database}/schemas/")["result"]))
print([table["value"] for table in ask(f"database/{database}/tables/?q=(schema_name:public)")["result"]])
print(len(ask(f"database/{database}/table_metadata/?name=scada&schema=public")["columns"]))
dataset = ask("dataset/", {"database": database, "schema": "public", "table_name": "scada"})["id"]
print(sorted(ask(f"datasource/table/{dataset}/column/turbine/values/")["result"]))
print(chart(columns=["turbine"], row_limit=20))
day = {"columnType": "BASE_AXIS", "sqlExpression": "time", "label": "time", "timeGrain": "P1D"}
print(chart(columns=[day, "turbine"], series_columns=["turbine"], series_limit=20))
print(ask("sqllab/execute/", {"database_id": database, "schema": "public", "sql": "SELECT count(*) AS n FROM scada"})["data"])
