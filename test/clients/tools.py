"""Running stock client programs."""
import subprocess

from psycopg.conninfo import conninfo_to_dict


def run(*command, stdin=None, **options):
    """Returns the standard output of a program that must succeed."""
    done = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=600, **options)
    assert done.returncode == 0, f"{command[0]} failed:\n{done.stdout[-2000:]}\n{done.stderr[-2000:]}"
    return done.stdout


def psql(dsn, script, *flags):
    return run("psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", *flags, f"--dbname={dsn}", stdin=script)


def rows(dsn, script):
    return psql(dsn, script, "--no-align", "--tuples-only").splitlines()


def parts(dsn):
    """The host, port, user, password and dbname of a connection string that names one node."""
    return conninfo_to_dict(dsn)
