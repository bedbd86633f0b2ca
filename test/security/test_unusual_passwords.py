"""The server must prepare a password (SASLprep) just as libpq does."""
import psycopg
from psycopg import sql




def test_a_user_logs_in_with_the_password_that_was_set(cluster):
    password = "\u05d0\u2122\u05d1"
    cluster.sql(sql.SQL("CREATE ROLE clerk LOGIN PASSWORD {}").format(password))
    psycopg.connect(**cluster.login() | {"user": "clerk", "password": password}).close()
