#include "sql/system/acls.h"
#include "sql/system/build_progress.h"
#include "sql/system/builtins.h"
#include "sql/system/contents.h"
#include "sql/system/declarations.h"
#include "sql/system/dependencies.h"
#include "sql/system/extensions.h"
#include "sql/system/objects.h"
#include "sql/system/partitions.h"
#include "sql/system/publications.h"
#include "sql/system/relations.h"
#include "sql/system/roles.h"
#include "sql/system/sessions.h"
#include "sql/system/statement_views.h"
#include "sql/system/stored_functions.h"
#include "sql/system/subscriptions.h"

namespace spillway::sql::system {
namespace {

constexpr ComputedRelation all_filled_relations[] = {
    {"pg_aggregate", 2600,
     "aggfnoid regproc, aggkind char, aggnumdirectargs int2, aggtransfn regproc, aggfinalfn regproc, "
     "aggcombinefn regproc, aggserialfn regproc, aggdeserialfn regproc, aggmtransfn regproc, "
     "aggminvtransfn regproc, aggmfinalfn regproc, aggfinalextra bool, aggmfinalextra bool, "
     "aggfinalmodify char, aggmfinalmodify char, aggsortop oid, aggtranstype oid, aggtransspace int4, "
     "aggmtranstype oid, aggmtransspace int4, agginitval text?, aggminitval text?",
     fill_aggregates},
    {"pg_am", 2601, "oid oid, amname name, amhandler regproc, amtype char", fill_access_methods},
    {"pg_attrdef", oids::pg_attrdef, "oid oid, adrelid oid, adnum int2, adbin text", fill_defaults},
    {"pg_attribute", 1249,
     "attrelid oid, attname name, atttypid oid, attstattarget int4, attlen int2, attnum int2, "
     "attndims int4, attcacheoff int4, atttypmod int4, attbyval bool, attalign char, attstorage char, "
     "attcompression char, attnotnull bool, atthasdef bool, atthasmissing bool, attidentity char, "
     "attgenerated char, attisdropped bool, attislocal bool, attinhcount int4, attcollation oid, "
     "attacl text[], attoptions text[], attfdwoptions text[], attmissingval text?",
     fill_attributes},
    {"pg_auth_members", 1261, "roleid oid, member oid, grantor oid, admin_option bool", fill_memberships},
    {"pg_authid", 1260,
     "oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, "
     "rolcanlogin bool, rolreplication bool, rolbypassrls bool, rolconnlimit int4, rolpassword text?, "
     "rolvaliduntil timestamptz?",
     fill_credentials},
    {"pg_class", oids::pg_class,
     "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, relam oid, "
     "relfilenode oid, reltablespace oid, relpages int4, reltuples float4, relallvisible int4, "
     "reltoastrelid oid, relhasindex bool, relisshared bool, relpersistence char, relkind char, "
     "relnatts int2, relchecks int2, relhasrules bool, relhastriggers bool, relhassubclass bool, "
     "relrowsecurity bool, relforcerowsecurity bool, relispopulated bool, relreplident char, "
     "relispartition bool, relrewrite oid, relfrozenxid oid, relminmxid oid, relacl text[], "
     "reloptions text[], relpartbound text?",
     fill_classes},
    {"pg_collation", 3456,
     "oid oid, collname name, collnamespace oid, collowner oid, collprovider char, "
     "collisdeterministic bool, collencoding int4, collcollate text?, collctype text?, "
     "colliculocale text?, collversion text?",
     fill_collations},
    {"pg_constraint", oids::pg_constraint,
     "oid oid, conname name, connamespace oid, contype char, condeferrable bool, condeferred bool, "
     "convalidated bool, conrelid oid, contypid oid, conindid oid, conparentid oid, confrelid oid, "
     "confupdtype char, confdeltype char, confmatchtype char, conislocal bool, coninhcount int4, "
     "connoinherit bool, conkey int2[], confkey int2[], conpfeqop oid[], conppeqop oid[], conffeqop oid[],"
     " confdelsetcols int2[], conexclop oid[], conbin text?",
     fill_constraints},
    {"pg_database", oids::pg_database,
     "oid oid, datname name, datdba oid, encoding int4, datlocprovider char, datistemplate bool, "
     "datallowconn bool, datconnlimit int4, datfrozenxid oid, datminmxid oid, dattablespace oid, "
     "datcollate text, datctype text, daticulocale text?, datcollversion text?, datacl text[], "
     "dataliasof oid?",
     fill_databases},
    {"pg_db_role_setting", 2964, "setdatabase oid, setrole oid, setconfig text[]", fill_role_settings},
    {"pg_default_acl", 826,
     "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl text[]", fill_default_acls},
    {"pg_depend", 2608,
     "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype char",
     fill_dependencies},
    {"pg_description", 2609, "objoid oid, classoid oid, objsubid int4, description text", fill_descriptions},
    {"pg_enum", 3501, "oid oid, enumtypid oid, enumsortorder float4, enumlabel name", fill_enum_labels},
    {"pg_extension", 3079,
     "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text, "
     "extconfig oid[], extcondition text[]",
     fill_extensions},
    {"pg_index", 2610,
     "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
     "indnullsnotdistinct bool, indisprimary bool, indisexclusion bool, indimmediate bool, "
     "indisclustered bool, indisvalid bool, indcheckxmin bool, indisready bool, indislive bool, "
     "indisreplident bool, indkey int2vector, indcollation oidvector, indclass oidvector, "
     "indoption int2vector, indexprs text?, indpred text?",
     fill_indexes},
    {"pg_language", 2612,
     "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, "
     "laninline oid, lanvalidator oid, lanacl text[]",
     fill_languages},
    {"pg_locks", 12010,
     "locktype text, database oid?, relation oid?, page int4?, tuple int2?, virtualxid text?, "
     "transactionid oid?, classid oid?, objid oid?, objsubid int2?, virtualtransaction text, pid int4, "
     "mode text, granted bool, fastpath bool, waitstart timestamptz?",
     fill_locks},
    {"pg_inherits", 2611, "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool",
     fill_inheritance},
    {"pg_namespace", oids::pg_namespace, "oid oid, nspname name, nspowner oid, nspacl text[]",
     fill_namespaces},
    {"pg_opclass", 2616,
     "oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid, opcintype oid, "
     "opcdefault bool, opckeytype oid",
     fill_operator_classes},
    {"pg_partitioned_table", 3350,
     "partrelid oid, partstrat char, partnatts int2, partdefid oid, partattrs int2vector, "
     "partclass oidvector, partcollation oidvector, partexprs text?",
     fill_partitioned_tables},
    {"pg_proc", 1255,
     "oid oid, proname name, pronamespace oid, proowner oid, prolang oid, procost float4, prorows float4, "
     "provariadic oid, prosupport regproc, prokind char, prosecdef bool, proleakproof bool, "
     "proisstrict bool, proretset bool, provolatile char, proparallel char, pronargs int2, "
     "pronargdefaults int2, prorettype oid, proargtypes oidvector, proallargtypes oid[], "
     "proargmodes char[], proargnames text[], proargdefaults text?, protrftypes oid[], prosrc text, "
     "probin text?, prosqlbody text?, proconfig text[], proacl text[]",
     fill_functions},
    {"pg_publication", 6104,
     "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, "
     "pubdelete bool, pubtruncate bool, pubviaroot bool",
     fill_publications},
    {"pg_publication_rel", 6106, "oid oid, prpubid oid, prrelid oid, prqual text?, prattrs int2vector",
     fill_publication_members},
    {"pg_publication_tables", 12204,
     "pubname name, schemaname name, tablename name, attnames name[], rowfilter text?",
     fill_publication_tables},
    {"pg_replication_slots", 12205,
     "slot_name name, plugin name, slot_type text, datoid oid, database name, temporary bool, active bool,"
     " active_pid int4?, xmin oid?, catalog_xmin oid?, restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, "
     "wal_status text, safe_wal_size int8?, two_phase bool",
     fill_replication_slots},
    {"pg_rewrite", oids::pg_rewrite,
     "oid oid, rulename name, ev_class oid, ev_type char, ev_enabled char, is_instead bool, ev_qual text, "
     "ev_action text",
     fill_rules},
    {"pg_roles", 12000,
     "rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, "
     "rolcanlogin bool, rolreplication bool, rolconnlimit int4, rolpassword text, "
     "rolvaliduntil timestamptz?, rolbypassrls bool, rolconfig text[], oid oid",
     fill_roles},
    {"pg_sequence", 2224,
     "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, "
     "seqcache int8, seqcycle bool",
     fill_sequences},
    {"pg_sequences", 12002,
     "schemaname name, sequencename name, sequenceowner name, data_type regtype, start_value int8, "
     "min_value int8, max_value int8, increment_by int8, cycle bool, cache_size int8, last_value int8?",
     fill_sequence_summaries},
    {"pg_settings", 12001,
     "name text?, setting text?, unit text?, category text?, short_desc text?, extra_desc text?, "
     "context text?, vartype text?, source text?, min_val text?, max_val text?, enumvals text[], "
     "boot_val text?, reset_val text?, sourcefile text?, sourceline int4?, pending_restart bool",
     fill_settings},
    {"pg_shdescription", 2396, "objoid oid, classoid oid, description text", fill_database_descriptions},
    {"pg_stat_activity", 12011,
     "datid oid, datname name, pid int4, leader_pid int4?, usesysid oid, usename name, "
     "application_name text, client_addr text?, client_hostname text?, client_port int4?, "
     "backend_start timestamptz?, xact_start timestamptz?, query_start timestamptz?, "
     "state_change timestamptz?, wait_event_type text?, wait_event text?, state text?, backend_xid oid?, "
     "backend_xmin oid?, query_id int8?, query text, backend_type text?",
     fill_activity},
    {"pg_stat_subscription", 12230,
     "subid oid, subname name, pid int4?, relid oid?, received_lsn pg_lsn?, last_msg_send_time timestamptz?, "
     "last_msg_receipt_time timestamptz?, latest_end_lsn pg_lsn?, latest_end_time timestamptz?",
     fill_subscription_workers},
    {"pg_subscription", 6100,
     "oid oid, subdbid oid, subskiplsn pg_lsn, subname name, subowner oid, subenabled bool, subbinary bool, "
     "substream bool, subtwophasestate char, subdisableonerr bool, subconninfo text, subslotname name?, "
     "subsynccommit text, subpublications text[]",
     fill_subscriptions},
    {"pg_subscription_rel", 6102, "srsubid oid, srrelid oid, srsubstate char, srsublsn pg_lsn?",
     fill_subscribed_tables},
    {"spillway_subscriptions", 12231,
     "subname name, state text, copied_rows int8, lag interval?, error text?, detail text?",
     fill_subscription_states},
    {"pg_stat_replication", 12209,
     "pid int4, usesysid oid, usename name, application_name text, client_addr text?, client_hostname text?,"
     " client_port int4?, backend_start timestamptz?, backend_xmin oid?, state text?, sent_lsn pg_lsn?, "
     "write_lsn pg_lsn?, flush_lsn pg_lsn?, replay_lsn pg_lsn?, write_lag interval?, flush_lag interval?, "
     "replay_lag interval?, sync_priority int4?, sync_state text?, reply_time timestamptz?",
     fill_streams},
    {"pg_stat_progress_create_index", 12030,
     "pid int4, datid oid, datname name, relid oid?, index_relid oid?, command text?, phase text?, "
     "lockers_total int8?, lockers_done int8?, current_locker_pid int8?, blocks_total int8?, "
     "blocks_done int8?, tuples_total int8?, tuples_done int8?, partitions_total int8?, "
     "partitions_done int8?",
     fill_build_progress},
    {"pg_stat_statements", 12012,
     "userid oid, dbid oid, toplevel bool, queryid int8?, query text, plans int8, total_plan_time float8, "
     "min_plan_time float8, max_plan_time float8, mean_plan_time float8, stddev_plan_time float8, "
     "calls int8, total_exec_time float8, min_exec_time float8, max_exec_time float8, "
     "mean_exec_time float8, stddev_exec_time float8, rows int8, shared_blks_hit int8, "
     "shared_blks_read int8, shared_blks_dirtied int8, shared_blks_written int8, local_blks_hit int8, "
     "local_blks_read int8, local_blks_dirtied int8, local_blks_written int8, temp_blks_read int8, "
     "temp_blks_written int8, blk_read_time float8, blk_write_time float8, temp_blk_read_time float8, "
     "temp_blk_write_time float8, wal_records int8, wal_fpi int8, wal_bytes numeric, jit_functions int8, "
     "jit_generation_time float8, jit_inlining_count int8, jit_inlining_time float8, "
     "jit_optimization_count int8, jit_optimization_time float8, jit_emission_count int8, "
     "jit_emission_time float8, remote_blks_read int8, storage_blks_read int8",
     fill_statement_statistics},
    {"pg_stat_statements_info", 12013, "dealloc int8, stats_reset timestamptz", fill_statement_history},
    {"pg_tablespace", 1213, "oid oid, spcname name, spcowner oid, spcacl text[], spcoptions text[]",
     fill_tablespaces},
    {"pg_timezone_names", 12003, "name text, abbrev text, utc_offset interval, is_dst bool", fill_time_zones},
    {"pg_trigger", 2620,
     "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled char, "
     "tgisinternal bool, tgconstrrelid oid, tgconstrindid oid, tgconstraint oid, tgdeferrable bool, "
     "tginitdeferred bool, tgnargs int2, tgattr int2vector, tgargs bytea, tgqual text?, tgoldtable name?, "
     "tgnewtable name?",
     fill_triggers},
    {"triggers", 12217,
     "trigger_catalog name, trigger_schema name, trigger_name name, event_manipulation varchar, "
     "event_object_catalog name, event_object_schema name, event_object_table name, action_order int4, "
     "action_condition varchar?, action_statement varchar, action_orientation varchar, "
     "action_timing varchar, action_reference_old_table name?, action_reference_new_table name?, "
     "action_reference_old_row name?, action_reference_new_row name?, created timestamptz?",
     fill_standard_triggers, information_schema_id},
    {"pg_type", oids::pg_type,
     "oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, typtype char, "
     "typcategory char, typispreferred bool, typisdefined bool, typdelim char, typrelid oid, "
     "typsubscript regproc, typelem oid, typarray oid, typinput regproc, typoutput regproc, "
     "typreceive regproc, typsend regproc, typmodin regproc, typmodout regproc, typanalyze regproc, "
     "typalign char, typstorage char, typnotnull bool, typbasetype oid, typtypmod int4, typndims int4, "
     "typcollation oid, typdefaultbin text?, typdefault text?, typacl text[]",
     fill_types},
};

}  // namespace

std::span<const ComputedRelation> filled_relations() { return all_filled_relations; }

}  // namespace spillway::sql::system
