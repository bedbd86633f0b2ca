"""The monitoring port has no login, so it names no table and no application (docs/guide/security.md)."""
import urllib.request

import psycopg

from harness import eventually


def test_only_the_command_names_a_blockers_table_and_application(cluster):
    cluster.sql("CREATE TABLE secret_table (id int PRIMARY KEY); INSERT INTO secret_table VALUES (1)")
    with psycopg.connect(cluster.dsn, application_name="secret_program") as holder:
        holder.execute("DELETE FROM secret_table")
        waiter = psycopg.connect(cluster.dsn)
        waiter.pgconn.send_query(b"DELETE FROM secret_table")
        status = eventually(lambda: (found := cluster.status())["locks"]["blockers"] and found)
        blocker, = status["locks"]["blockers"]
        assert (blocker["application_name"], blocker["lock"]) == ("secret_program", 'a row of "secret_table"')

        for node in (node for node in status["nodes"] if node["role"] in ("primary", "standby")):
            for path in ("/metrics", "/status", "/cluster"):
                with urllib.request.urlopen(node["metrics_url"].replace("/metrics", path)) as answer:
                    text = answer.read().decode()
                assert "secret_" not in text, (node["name"], path)
                if (node["role"], path) == ("primary", "/status"):
                    assert '"a row"' in text
        waiter.close()
