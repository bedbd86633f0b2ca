#include "sql/system/declarations.h"

namespace spillway::sql::system {
namespace {

constexpr DeclaredView all_information_schema_views[] = {
    {"_pg_writable_tables", R"(
      SELECT oid FROM pg_class WHERE relkind IN ('r', 'p') AND (pg_has_role(relowner, 'USAGE') OR
        has_table_privilege(oid, 'DELETE, TRUNCATE, TRIGGER') OR
        has_any_column_privilege(oid, 'INSERT, UPDATE, REFERENCES')))"},
    {"character_sets", R"(
      SELECT NULL::name AS character_set_catalog, NULL::name AS character_set_schema, 'UTF8'::name AS
        character_set_name, 'UCS'::name AS character_repertoire, 'UTF8'::name AS form_of_use,
        current_database() AS default_collate_catalog, 'pg_catalog'::name AS default_collate_schema,
        'C'::name AS default_collate_name)"},
    {"check_constraints", R"(
      SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS
        constraint_name, (substr(pg_get_constraintdef(k.oid), 7))::varchar AS check_clause
      FROM pg_constraint k JOIN pg_namespace n ON n.oid = connamespace
      LEFT JOIN pg_class c ON c.oid = conrelid LEFT JOIN pg_type t ON t.oid = contypid
      WHERE contype = 'c' AND pg_has_role(coalesce(relowner, typowner), 'USAGE')
      UNION ALL SELECT current_database(), nspname, concat_ws('_', n.oid, c.oid, attnum,
        'not_null')::name, (attname || ' IS NOT NULL')::varchar
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE attnotnull AND relkind IN ('r', 'p')
        AND pg_has_role(relowner, 'USAGE'))"},
    {"collations", R"(
      SELECT current_database() AS collation_catalog, 'pg_catalog'::name AS collation_schema, collname AS
        collation_name, 'NO PAD'::varchar AS pad_attribute
      FROM pg_collation WHERE oid <> 100)"},
    {"columns", R"(
      SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name, attname AS
        column_name, attnum::int4 AS ordinal_position,
        CASE attgenerated WHEN '' THEN pg_get_expr(adbin, adrelid) END::varchar AS
        column_default, CASE WHEN attnotnull OR t.typnotnull THEN 'NO' ELSE 'YES' END::varchar AS
        is_nullable, CASE WHEN b.typcategory = 'A' THEN 'ARRAY' WHEN bn.nspname = 'pg_catalog' THEN
        format_type(b.oid, NULL) ELSE 'USER-DEFINED' END::varchar AS data_type,
        information_schema._pg_char_max_length(b.oid, greatest(atttypmod, t.typtypmod)) AS
        character_maximum_length, information_schema._pg_char_octet_length(b.oid, greatest(atttypmod,
        t.typtypmod)) AS character_octet_length, information_schema._pg_numeric_precision(b.oid,
        greatest(atttypmod, t.typtypmod)) AS numeric_precision,
        information_schema._pg_numeric_precision_radix(b.oid, greatest(atttypmod, t.typtypmod)) AS
        numeric_precision_radix, information_schema._pg_numeric_scale(b.oid, greatest(atttypmod,
        t.typtypmod)) AS numeric_scale, information_schema._pg_datetime_precision(b.oid, greatest(atttypmod,
        t.typtypmod)) AS datetime_precision, NULL::varchar AS interval_type, NULL::int4 AS
        interval_precision, NULL::name AS character_set_catalog, NULL::name AS character_set_schema,
        NULL::name AS character_set_name, NULL::name AS collation_catalog, NULL::name AS collation_schema,
        NULL::name AS collation_name, CASE t.typtype WHEN 'd' THEN current_database() END AS domain_catalog,
        CASE t.typtype WHEN 'd' THEN tn.nspname END AS domain_schema, CASE t.typtype WHEN 'd' THEN t.typname
        END AS domain_name, current_database() AS udt_catalog, bn.nspname AS udt_schema, b.typname AS
        udt_name, NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name,
        NULL::int4 AS maximum_cardinality, attnum AS dtd_identifier, 'NO'::varchar AS is_self_referencing,
        CASE WHEN attidentity <> '' THEN 'YES' ELSE 'NO' END::varchar AS is_identity, CASE attidentity WHEN
        'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar AS identity_generation, seqstart::varchar
        AS identity_start, seqincrement::varchar AS identity_increment, seqmax::varchar AS identity_maximum,
        seqmin::varchar AS identity_minimum, CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar AS
        identity_cycle, CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar AS is_generated,
        CASE attgenerated WHEN 's' THEN pg_get_expr(adbin, adrelid) END::varchar AS generation_expression,
        CASE WHEN
        relkind IN ('r', 'p') THEN 'YES' ELSE 'NO' END::varchar AS is_updatable
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
      JOIN pg_type t ON t.oid = atttypid JOIN pg_namespace tn ON tn.oid = t.typnamespace
      JOIN pg_type b ON b.oid = coalesce(nullif(t.typbasetype, 0), t.oid) JOIN pg_namespace bn ON bn.oid
        = b.typnamespace
      LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
      LEFT JOIN pg_depend ON refobjid = c.oid AND refobjsubid = attnum AND deptype = 'i' AND classid =
        1259
      LEFT JOIN pg_sequence ON seqrelid = objid
      WHERE relkind IN ('r', 'v', 'p') AND NOT attisdropped AND (pg_has_role(relowner, 'USAGE') OR
        has_column_privilege(c.oid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES')))"},
    {"constraint_column_usage", R"(
      SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name, attname
        AS column_name, current_database() AS constraint_catalog, kn.nspname AS constraint_schema, conname
        AS constraint_name
      FROM pg_constraint k JOIN pg_namespace kn ON kn.oid = connamespace JOIN pg_class c ON c.oid = CASE
        contype WHEN 'f' THEN confrelid ELSE conrelid END JOIN pg_namespace n ON n.oid = relnamespace
      JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (CASE contype WHEN 'f' THEN confkey ELSE
        conkey END)
      WHERE pg_has_role(relowner, 'USAGE'))"},
    {"constraint_table_usage", R"(
      SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name,
        current_database() AS constraint_catalog, kn.nspname AS constraint_schema, conname AS
        constraint_name
      FROM pg_constraint k JOIN pg_namespace kn ON kn.oid = connamespace JOIN pg_class c ON c.oid = CASE
        contype WHEN 'f' THEN confrelid ELSE conrelid END JOIN pg_namespace n ON n.oid = relnamespace
        WHERE contype IN ('p', 'u', 'f')
        AND pg_has_role(relowner, 'USAGE'))"},
    {"domain_constraints", R"(
      SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS
        constraint_name, current_database() AS domain_catalog, nspname AS domain_schema, typname AS
        domain_name, 'NO'::varchar AS is_deferrable, 'NO'::varchar AS initially_deferred
      FROM pg_constraint JOIN pg_type t ON t.oid = contypid JOIN pg_namespace n ON n.oid = typnamespace
      WHERE pg_has_role(t.typowner, 'USAGE') OR has_type_privilege(t.oid, 'USAGE'))"},
    {"domains", R"(
      SELECT current_database() AS domain_catalog, n.nspname AS domain_schema, t.typname AS domain_name,
        CASE WHEN b.typcategory = 'A' THEN 'ARRAY' WHEN bn.nspname = 'pg_catalog' THEN format_type(b.oid,
        NULL) ELSE 'USER-DEFINED' END::varchar AS data_type, information_schema._pg_char_max_length(b.oid,
        t.typtypmod) AS character_maximum_length, information_schema._pg_char_octet_length(b.oid,
        t.typtypmod) AS character_octet_length, NULL::name AS character_set_catalog, NULL::name AS
        character_set_schema, NULL::name AS character_set_name, NULL::name AS collation_catalog, NULL::name
        AS collation_schema, NULL::name AS collation_name, information_schema._pg_numeric_precision(b.oid,
        t.typtypmod) AS numeric_precision, information_schema._pg_numeric_precision_radix(b.oid,
        t.typtypmod) AS numeric_precision_radix, information_schema._pg_numeric_scale(b.oid, t.typtypmod) AS
        numeric_scale, information_schema._pg_datetime_precision(b.oid, t.typtypmod) AS datetime_precision,
        NULL::varchar AS interval_type, NULL::int4 AS interval_precision, t.typdefault::varchar AS
        domain_default, current_database() AS udt_catalog, bn.nspname AS udt_schema, b.typname AS udt_name,
        NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int4 AS
        maximum_cardinality, '1'::name AS dtd_identifier
      FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace JOIN pg_type b ON b.oid =
        t.typbasetype JOIN pg_namespace bn ON bn.oid = b.typnamespace
      WHERE pg_has_role(t.typowner, 'USAGE') OR has_type_privilege(t.oid, 'USAGE'))"},
    {"element_types", R"(
      SELECT current_database() AS object_catalog, n.nspname AS object_schema, relname AS object_name,
        'TABLE'::varchar AS object_type, attnum AS collection_type_identifier, CASE WHEN b.typcategory = 'A'
        THEN 'ARRAY' WHEN bn.nspname = 'pg_catalog' THEN format_type(b.oid, NULL) ELSE 'USER-DEFINED'
        END::varchar AS data_type, NULL::int4 AS character_maximum_length, NULL::int4 AS
        character_octet_length, NULL::name AS character_set_catalog, NULL::name AS character_set_schema,
        NULL::name AS character_set_name, NULL::name AS collation_catalog, NULL::name AS collation_schema,
        NULL::name AS collation_name, NULL::int4 AS numeric_precision, NULL::int4 AS
        numeric_precision_radix, NULL::int4 AS numeric_scale, NULL::int4 AS datetime_precision,
        NULL::varchar AS interval_type, NULL::int4 AS interval_precision, NULL::varchar AS domain_default,
        current_database() AS udt_catalog, bn.nspname AS udt_schema, b.typname AS udt_name, NULL::name AS
        scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int4 AS
        maximum_cardinality, ('a' || attnum)::name AS dtd_identifier
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
        JOIN pg_type t ON t.oid = atttypid JOIN pg_type b ON b.oid = t.typelem JOIN pg_namespace bn ON
        bn.oid = b.typnamespace WHERE relkind IN ('r', 'v', 'p') AND t.typcategory = 'A'
        AND (pg_has_role(relowner, 'USAGE') OR
        has_column_privilege(c.oid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES')))"},
    {"enabled_roles", R"(
      SELECT rolname AS role_name
      FROM pg_roles WHERE pg_has_role(rolname, 'USAGE'))"},
    {"information_schema_catalog_name", R"(
      SELECT current_database() AS catalog_name)"},
    {"key_column_usage", R"(
      SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS
        constraint_name, current_database() AS table_catalog, nspname AS table_schema, relname AS
        table_name, attname AS column_name, array_position(conkey, attnum) AS ordinal_position, CASE contype
        WHEN 'f' THEN array_position(indkey, confkey[array_position(conkey, attnum)]) + 1 END AS
        position_in_unique_constraint
      FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid =
        relnamespace
      JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) LEFT JOIN pg_index ON
        indexrelid = conindid
      WHERE contype IN ('p', 'u', 'f')
        AND (pg_has_role(relowner, 'USAGE') OR
        has_column_privilege(c.oid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES')))"},
    {"referential_constraints", R"(
      SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema, k.conname AS
        constraint_name, CASE WHEN u.oid IS NOT NULL THEN current_database() END AS
        unique_constraint_catalog, un.nspname AS unique_constraint_schema, u.conname AS
        unique_constraint_name, CASE k.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END::varchar AS
        match_option, CASE k.confupdtype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN
        'SET DEFAULT' WHEN 'r' THEN 'RESTRICT' ELSE 'NO ACTION' END::varchar AS update_rule, CASE
        k.confdeltype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN 'SET DEFAULT' WHEN 'r'
        THEN 'RESTRICT' ELSE 'NO ACTION' END::varchar AS delete_rule
      FROM pg_constraint k JOIN pg_namespace n ON n.oid = k.connamespace
      LEFT JOIN pg_constraint u ON u.conindid = k.conindid AND u.contype IN ('p', 'u')
      LEFT JOIN pg_namespace un ON un.oid = u.connamespace WHERE k.contype = 'f'
        AND k.conrelid IN (SELECT oid FROM information_schema._pg_writable_tables))"},
    {"parameters", R"(
      SELECT current_database() AS specific_catalog, nspname AS specific_schema, concat(proname, '_',
        p.oid)::name AS specific_name, place::int4 AS ordinal_position, CASE proargmodes[place]::text
        WHEN 'o' THEN 'OUT' WHEN 't' THEN 'OUT' WHEN 'b' THEN 'INOUT' ELSE 'IN' END::varchar AS parameter_mode,
        'NO'::varchar AS is_result, 'NO'::varchar AS as_locator, nullif(proargnames[place], '')::name AS
        parameter_name,
        format_type(type, NULL)::varchar AS data_type, NULL::int4 AS character_maximum_length, NULL::int4 AS
        character_octet_length, NULL::name AS character_set_catalog, NULL::name AS character_set_schema,
        NULL::name AS character_set_name, NULL::name AS collation_catalog, NULL::name AS collation_schema,
        NULL::name AS collation_name, NULL::int4 AS numeric_precision, NULL::int4 AS
        numeric_precision_radix, NULL::int4 AS numeric_scale, NULL::int4 AS datetime_precision,
        NULL::varchar AS interval_type, NULL::int4 AS interval_precision, NULL::name AS udt_catalog,
        NULL::name AS udt_schema, NULL::name AS udt_name, NULL::name AS scope_catalog, NULL::name AS
        scope_schema, NULL::name AS scope_name, NULL::int4 AS maximum_cardinality, NULL::name AS
        dtd_identifier, NULL::varchar AS parameter_default
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace,
        unnest(coalesce(proallargtypes, proargtypes::oid[])) WITH ORDINALITY a(type, place)
      WHERE pg_has_role(proowner, 'USAGE') OR has_function_privilege(p.oid, 'EXECUTE'))"},
    {"routines", R"(
      SELECT current_database() AS specific_catalog, nspname AS specific_schema, concat(proname, '_',
        p.oid)::name AS specific_name, current_database() AS routine_catalog, nspname AS routine_schema,
        proname AS routine_name, (CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END)::varchar AS
        routine_type, NULL::name AS module_catalog,
        NULL::name AS module_schema, NULL::name AS module_name, NULL::name AS udt_catalog, NULL::name AS
        udt_schema, NULL::name AS udt_name, format_type(prorettype, NULL)::varchar AS data_type, NULL::int4
        AS character_maximum_length, NULL::int4 AS character_octet_length, NULL::name AS
        character_set_catalog, NULL::name AS character_set_schema, NULL::name AS character_set_name,
        NULL::name AS collation_catalog, NULL::name AS collation_schema, NULL::name AS collation_name,
        NULL::int4 AS numeric_precision, NULL::int4 AS numeric_precision_radix, NULL::int4 AS numeric_scale,
        NULL::int4 AS datetime_precision, NULL::varchar AS interval_type, NULL::int4 AS interval_precision,
        NULL::name AS type_udt_catalog, NULL::name AS type_udt_schema, NULL::name AS type_udt_name,
        NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name, NULL::int4 AS
        maximum_cardinality, NULL::name AS dtd_identifier,
        CASE prolang WHEN 14 THEN 'SQL' ELSE 'EXTERNAL' END::varchar AS routine_body,
        CASE WHEN pg_has_role(proowner, 'USAGE') THEN prosrc END::varchar AS routine_definition,
        NULL::varchar AS external_name,
        (SELECT upper(lanname) FROM pg_language l WHERE l.oid = prolang)::varchar AS
        external_language, 'GENERAL'::varchar AS parameter_style, CASE WHEN provolatile = 'i' THEN 'YES'
        ELSE 'NO' END::varchar AS is_deterministic, NULL::varchar AS sql_data_access, CASE WHEN proisstrict
        THEN 'YES' ELSE 'NO' END::varchar AS is_null_call, NULL::varchar AS sql_path, NULL::varchar AS
        schema_level_routine, NULL::int4 AS max_dynamic_result_sets, NULL::varchar AS is_user_defined_cast,
        NULL::varchar AS is_implicitly_invocable,
        CASE WHEN prosecdef THEN 'DEFINER' ELSE 'INVOKER' END::varchar AS security_type, NULL::name AS
        to_sql_specific_catalog, NULL::name AS to_sql_specific_schema, NULL::name AS to_sql_specific_name,
        NULL::varchar AS as_locator, NULL::timestamptz AS created, NULL::timestamptz AS last_altered,
        NULL::varchar AS new_savepoint_level, NULL::varchar AS is_udt_dependent, NULL::varchar AS
        result_cast_from_data_type, NULL::varchar AS result_cast_as_locator, NULL::int4 AS
        result_cast_char_max_length, NULL::int4 AS result_cast_char_octet_length, NULL::name AS
        result_cast_char_set_catalog, NULL::name AS result_cast_char_set_schema, NULL::name AS
        result_cast_char_set_name, NULL::name AS result_cast_collation_catalog, NULL::name AS
        result_cast_collation_schema, NULL::name AS result_cast_collation_name, NULL::int4 AS
        result_cast_numeric_precision, NULL::int4 AS result_cast_numeric_precision_radix, NULL::int4 AS
        result_cast_numeric_scale, NULL::int4 AS result_cast_datetime_precision, NULL::varchar AS
        result_cast_interval_type, NULL::int4 AS result_cast_interval_precision, NULL::name AS
        result_cast_type_udt_catalog, NULL::name AS result_cast_type_udt_schema, NULL::name AS
        result_cast_type_udt_name, NULL::name AS result_cast_scope_catalog, NULL::name AS
        result_cast_scope_schema, NULL::name AS result_cast_scope_name, NULL::int4 AS
        result_cast_maximum_cardinality, NULL::name AS result_cast_dtd_identifier
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE pg_has_role(proowner, 'USAGE') OR has_function_privilege(p.oid, 'EXECUTE'))"},
    {"schemata", R"(
      SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS
        schema_owner, NULL::name AS default_character_set_catalog, NULL::name AS
        default_character_set_schema, NULL::name AS default_character_set_name, NULL::varchar AS sql_path
      FROM pg_namespace WHERE pg_has_role(nspowner, 'USAGE') OR has_schema_privilege(oid, 'CREATE, USAGE'))"},
    {"sequences", R"(
      SELECT current_database() AS sequence_catalog, nspname AS sequence_schema, relname AS sequence_name,
        format_type(seqtypid, NULL)::varchar AS data_type,
        information_schema._pg_numeric_precision(seqtypid, -1) AS numeric_precision, 2 AS
        numeric_precision_radix, 0 AS numeric_scale, seqstart::varchar AS start_value, seqmin::varchar AS
        minimum_value, seqmax::varchar AS maximum_value, seqincrement::varchar AS increment, CASE WHEN
        seqcycle THEN 'YES' ELSE 'NO' END::varchar AS cycle_option
      FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'i')
        AND (pg_has_role(relowner, 'USAGE') OR has_sequence_privilege(seqrelid, 'SELECT, UPDATE, USAGE')))"},
    {"table_constraints", R"(
      SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS
        constraint_name, current_database() AS table_catalog, nspname AS table_schema, relname AS
        table_name, CASE contype WHEN 'c' THEN 'CHECK' WHEN 'f' THEN 'FOREIGN KEY' WHEN 'p' THEN
        'PRIMARY KEY' ELSE 'UNIQUE' END::varchar AS constraint_type, CASE WHEN condeferrable THEN 'YES' ELSE
        'NO' END::varchar AS is_deferrable, CASE WHEN condeferred THEN 'YES' ELSE 'NO' END::varchar AS
        initially_deferred, 'YES'::varchar AS enforced, CASE contype WHEN 'u' THEN CASE WHEN
        pg_get_constraintdef(k.oid) LIKE 'UNIQUE NULLS%' THEN 'NO' ELSE 'YES' END END::varchar AS
        nulls_distinct
      FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid =
        relnamespace
      WHERE contype <> 't' AND c.oid IN (SELECT oid FROM information_schema._pg_writable_tables)
      UNION ALL SELECT current_database(), nspname, concat_ws('_', n.oid, c.oid, attnum,
        'not_null')::name, current_database(), nspname, relname, 'CHECK', 'NO', 'NO', 'YES', NULL
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE attnotnull AND relkind IN ('r', 'p')
        AND c.oid IN (SELECT oid FROM information_schema._pg_writable_tables))"},
    {"tables", R"(
      SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, CASE
        WHEN relkind = 'v' THEN 'VIEW' WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE'
        END::varchar AS table_type, NULL::name AS
        self_referencing_column_name, NULL::varchar AS reference_generation, NULL::name AS
        user_defined_type_catalog, NULL::name AS user_defined_type_schema, NULL::name AS
        user_defined_type_name, CASE WHEN relkind IN ('r', 'p') THEN 'YES' ELSE 'NO' END::varchar AS
        is_insertable_into, 'NO'::varchar AS is_typed, NULL::varchar AS commit_action
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v', 'p')
        AND (pg_has_role(relowner, 'USAGE') OR has_table_privilege(c.oid, 'DELETE, TRUNCATE, TRIGGER') OR
        has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE, REFERENCES')))"},
    {"view_column_usage", R"(
      SELECT current_database() AS view_catalog, vn.nspname AS view_schema, v.relname AS view_name,
        current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name, attname AS
        column_name
      FROM pg_depend JOIN pg_rewrite w ON w.oid = objid AND classid = 2618 AND deptype = 'n'
      JOIN pg_class v ON v.oid = ev_class JOIN pg_namespace vn ON vn.oid = v.relnamespace
      JOIN pg_class c ON c.oid = refobjid AND c.relkind IN ('r', 'v', 'p') JOIN pg_namespace n ON n.oid =
        c.relnamespace
      JOIN pg_attribute ON attrelid = c.oid AND attnum = refobjsubid
      WHERE pg_has_role(c.relowner, 'USAGE'))"},
    {"view_table_usage", R"(
      SELECT current_database() AS view_catalog, vn.nspname AS view_schema, v.relname AS view_name,
        current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name
      FROM pg_depend JOIN pg_rewrite w ON w.oid = objid AND classid = 2618 AND deptype = 'n'
      JOIN pg_class v ON v.oid = ev_class JOIN pg_namespace vn ON vn.oid = v.relnamespace
      JOIN pg_class c ON c.oid = refobjid AND c.relkind IN ('r', 'v', 'p') JOIN pg_namespace n ON n.oid =
        c.relnamespace
      WHERE pg_has_role(c.relowner, 'USAGE') GROUP BY 2, 3, 5, 6)"},
    {"views", R"(
      SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
        CASE WHEN pg_has_role(relowner, 'USAGE') THEN pg_get_viewdef(c.oid) END::varchar AS view_definition,
        'NONE'::varchar AS check_option, 'NO'::varchar AS
        is_updatable, 'NO'::varchar AS is_insertable_into, 'NO'::varchar AS is_trigger_updatable,
        'NO'::varchar AS is_trigger_deletable, 'NO'::varchar AS is_trigger_insertable_into
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind = 'v' AND (pg_has_role(relowner, 'USAGE') OR
        has_table_privilege(c.oid, 'DELETE, TRUNCATE, TRIGGER') OR
        has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE, REFERENCES')))"},
};

}  // namespace

std::span<const DeclaredView> information_schema_views() { return all_information_schema_views; }

}  // namespace spillway::sql::system
