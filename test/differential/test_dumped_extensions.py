"""A dump that calls the functions of pgcrypto or uuid-ossp restores into PostgreSQL, and here."""
import subprocess

import pytest

from .test_stored_rows_and_dumps import restore_own_dump
from .twins import Statement, outcome_of

SEAL = "digest(body, 'sha256')"
USES = {
    "generated column": f"ALTER TABLE entry ADD seal bytea GENERATED ALWAYS AS ({SEAL}) STORED",
    "check": f"ALTER TABLE entry ADD CHECK (length(public.{SEAL}) = 32)",
    "hmac": "ALTER TABLE entry ADD seal bytea GENERATED ALWAYS AS (public.hmac(body, 'key', 'sha256')) STORED",
    "index": f"CREATE UNIQUE INDEX ON entry ({SEAL})",
    "view": f"CREATE VIEW v AS SELECT {SEAL.upper().replace('SHA', 'sha')}, public.{SEAL} AS again FROM entry",
    "materialized view": f"CREATE MATERIALIZED VIEW v AS SELECT {SEAL} FROM entry",
    "domain": "CREATE DOMAIN sealed AS text CHECK (digest(VALUE, 'md5') <> '')",
    "function": f"""CREATE FUNCTION seal(body text) RETURNS bytea LANGUAGE sql AS $$ SELECT public.{SEAL} $$;
                    CREATE MATERIALIZED VIEW v AS SELECT seal(body) FROM entry""",
    "function that names another schema": f"""CREATE SCHEMA other; CREATE EXTENSION pgcrypto SCHEMA other;
        CREATE FUNCTION seal(body text) RETURNS bytea LANGUAGE sql AS $$ SELECT other.{SEAL} $$;
        CREATE MATERIALIZED VIEW v AS SELECT seal(body) FROM entry""",
    "ids": "ALTER TABLE entry ADD token uuid DEFAULT uuid_generate_v4(); CREATE VIEW v AS SELECT public.uuid_nil(), gen_random_bytes(0)",
    "beside a user's digest": f"""CREATE SCHEMA other; CREATE UNIQUE INDEX ON entry ({SEAL});
                                  CREATE FUNCTION digest(text, text) RETURNS bytea LANGUAGE sql AS 'SELECT NULL::bytea'""",
}


def test_hmac_gives_what_pgcrypto_does(twins):
    twins.check("CREATE EXTENSION pgcrypto")
    for algorithm in ("md5", "sha1", "sha224", "SHA256", "sha384", "sha512", "none", ""):
        for kind in ("text", "bytea"):
            twins.check(f"""SELECT hmac(repeat('é', size)::{kind}, repeat('k', key)::{kind}, '{algorithm}')
                            FROM unnest(ARRAY[0, 1, 1000, NULL]) size, unnest(ARRAY[0, 1, 64, 65, 128, 129, NULL]) key""")
            twins.check("COMMIT")


@pytest.mark.parametrize("use", USES)
def test_a_dump_restores(twins, spillway_dsn, postgres_dsn, use):
    made = outcome_of(twins.spillway, Statement(f"CREATE TABLE entry (body text); INSERT INTO entry VALUES ('one'), ('two'); {USES[use]}"))
    assert not made.sqlstate, made.message
    dump = subprocess.run(["pg_dump", "--no-owner", "--no-privileges", spillway_dsn], capture_output=True, text=True, check=True).stdout
    restored = subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", postgres_dsn], capture_output=True, text=True,
                              input=dump, check=False)
    assert restored.returncode == 0, restored.stderr
    if "SCHEMA other" not in USES[use]:
        restore_own_dump(spillway_dsn)
    assert not twins.check("TABLE entry").sqlstate
    twins.check("TABLE v")
