#include "sql/system/declarations.h"

namespace spillway::sql::system {

// The counters of the pg_stat views are NULL, since nothing is counted for each table.
constexpr DeclaredView all_catalog_views[] = {
    {"pg_available_extensions", R"(
      SELECT name, default_version, extversion AS installed_version, comment
      FROM pg_available_extensions() LEFT JOIN pg_extension ON extname = name)"},
    {"pg_group", R"(
      SELECT rolname AS groname, oid AS grosysid, ARRAY(SELECT member FROM pg_auth_members WHERE roleid =
        r.oid) AS grolist
      FROM pg_roles r WHERE NOT rolcanlogin)"},
    {"pg_indexes", R"(
      SELECT nspname AS schemaname, t.relname AS tablename, i.relname AS indexname, NULL::name AS
        tablespace, pg_get_indexdef(i.oid) AS indexdef
      FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid JOIN
        pg_namespace n ON n.oid = t.relnamespace)"},
    {"pg_shadow", R"(
      SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
        rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS
        valuntil, (SELECT setconfig FROM pg_db_role_setting WHERE setrole = a.oid AND setdatabase = 0) AS
        useconfig
      FROM pg_authid a WHERE rolcanlogin)"},
    {"pg_tables", R"(
      SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner,
        NULL::name AS tablespace, relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS
        hastriggers, relrowsecurity AS rowsecurity
      FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p'))"},
    {"pg_user", R"(
      SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
        rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS
        valuntil, rolconfig AS useconfig
      FROM pg_roles WHERE rolcanlogin)"},
    {"pg_rules", R"(
      SELECT nspname AS schemaname, relname AS tablename, rulename, pg_get_ruledef(r.oid) AS definition
      FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class JOIN pg_namespace n ON n.oid = relnamespace
      WHERE ev_type <> '1')"},
    {"pg_views", R"(
      SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
        pg_get_viewdef(c.oid) AS definition
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v')"},
    {"pg_matviews", R"(
      SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner,
        NULL::name AS tablespace, relhasindex AS hasindexes, relispopulated AS ispopulated,
        pg_get_viewdef(c.oid) AS definition
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm')"},
    {"pg_stat_all_tables", R"(
      SELECT c.oid AS relid, nspname AS schemaname, relname, NULL::int8 AS seq_scan, NULL::int8 AS
        seq_tup_read, NULL::int8 AS idx_scan, NULL::int8 AS idx_tup_fetch, NULL::int8 AS n_tup_ins,
        NULL::int8 AS n_tup_upd, NULL::int8 AS n_tup_del, NULL::int8 AS n_tup_hot_upd, NULL::int8 AS
        n_live_tup, NULL::int8 AS n_dead_tup, NULL::int8 AS n_mod_since_analyze, NULL::int8 AS
        n_ins_since_vacuum, NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_autovacuum,
        NULL::timestamptz AS last_analyze, NULL::timestamptz AS last_autoanalyze, NULL::int8 AS
        vacuum_count, NULL::int8 AS autovacuum_count, NULL::int8 AS analyze_count, NULL::int8 AS
        autoanalyze_count
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p'))"},
    {"pg_stat_user_tables", R"(
      SELECT c.oid AS relid, nspname AS schemaname, relname, NULL::int8 AS seq_scan, NULL::int8 AS
        seq_tup_read, NULL::int8 AS idx_scan, NULL::int8 AS idx_tup_fetch, NULL::int8 AS n_tup_ins,
        NULL::int8 AS n_tup_upd, NULL::int8 AS n_tup_del, NULL::int8 AS n_tup_hot_upd, NULL::int8 AS
        n_live_tup, NULL::int8 AS n_dead_tup, NULL::int8 AS n_mod_since_analyze, NULL::int8 AS
        n_ins_since_vacuum, NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_autovacuum,
        NULL::timestamptz AS last_analyze, NULL::timestamptz AS last_autoanalyze, NULL::int8 AS
        vacuum_count, NULL::int8 AS autovacuum_count, NULL::int8 AS analyze_count, NULL::int8 AS
        autoanalyze_count
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p') AND nspname <>
        'pg_catalog')"},
    {"pg_statio_all_tables", "SELECT * FROM pg_statio_user_tables"},
    {"pg_statio_user_tables", R"(
      SELECT relid, schemaname, relname, NULL::int8 AS heap_blks_read, NULL::int8 AS heap_blks_hit,
        NULL::int8 AS idx_blks_read, NULL::int8 AS idx_blks_hit, NULL::int8 AS toast_blks_read, NULL::int8
        AS toast_blks_hit, NULL::int8 AS tidx_blks_read, NULL::int8 AS tidx_blks_hit
      FROM pg_stat_user_tables)"},
    {"pg_stat_all_indexes", R"(
      SELECT t.oid AS relid, indexrelid, nspname AS schemaname, t.relname, i.relname AS indexrelname,
        NULL::int8 AS idx_scan, NULL::int8 AS idx_tup_read, NULL::int8 AS idx_tup_fetch
      FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid JOIN
        pg_namespace n ON n.oid = t.relnamespace)"},
    {"pg_stat_user_indexes", R"(
      SELECT t.oid AS relid, indexrelid, nspname AS schemaname, t.relname, i.relname AS indexrelname,
        NULL::int8 AS idx_scan, NULL::int8 AS idx_tup_read, NULL::int8 AS idx_tup_fetch
      FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid JOIN
        pg_namespace n ON n.oid = t.relnamespace)"},
    {"pg_stat_database", R"(
      SELECT d.oid AS datid, datname, pg_stat_get_db_numbackends(d.oid) AS
        numbackends, NULL::int8 AS xact_commit, NULL::int8 AS xact_rollback, NULL::int8 AS blks_read,
        NULL::int8 AS blks_hit, NULL::int8 AS tup_returned, NULL::int8 AS tup_fetched, NULL::int8 AS
        tup_inserted, NULL::int8 AS tup_updated, NULL::int8 AS tup_deleted, NULL::int8 AS conflicts,
        NULL::int8 AS temp_files, NULL::int8 AS temp_bytes, NULL::int8 AS deadlocks, NULL::int8 AS
        checksum_failures, NULL::timestamptz AS checksum_last_failure, NULL::float8 AS blk_read_time,
        NULL::float8 AS blk_write_time, NULL::float8 AS session_time, NULL::float8 AS active_time,
        NULL::float8 AS idle_in_transaction_time, NULL::int8 AS sessions, NULL::int8 AS sessions_abandoned,
        NULL::int8 AS sessions_fatal, NULL::int8 AS sessions_killed, NULL::timestamptz AS stats_reset
      FROM pg_database d)"},
    // No query conflicts with replay, and a database node never writes a page.
    {"pg_stat_database_conflicts", R"(
      SELECT oid AS datid, datname, 0::int8 AS confl_tablespace, 0::int8 AS confl_lock, 0::int8 AS
        confl_snapshot, 0::int8 AS confl_bufferpin, 0::int8 AS confl_deadlock
      FROM pg_database)"},
    {"pg_stat_bgwriter", R"(
      SELECT 0::int8 AS checkpoints_timed, 0::int8 AS checkpoints_req, 0::float8 AS checkpoint_write_time,
        0::float8 AS checkpoint_sync_time, 0::int8 AS buffers_checkpoint, 0::int8 AS buffers_clean, 0::int8 AS
        maxwritten_clean, 0::int8 AS buffers_backend, 0::int8 AS buffers_backend_fsync, 0::int8 AS
        buffers_alloc, pg_postmaster_start_time() AS stats_reset)"},
    // The keepers archive the log, and only their metrics know how far.
    {"pg_stat_archiver", R"(
      SELECT NULL::int8 AS archived_count, NULL::text AS last_archived_wal, NULL::timestamptz AS
        last_archived_time, NULL::int8 AS failed_count, NULL::text AS last_failed_wal, NULL::timestamptz AS
        last_failed_time, NULL::timestamptz AS stats_reset)"},
};

std::span<const DeclaredView> catalog_views() { return all_catalog_views; }

}  // namespace spillway::sql::system
