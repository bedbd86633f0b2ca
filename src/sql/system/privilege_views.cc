// The views of information_schema about roles and grants. Each shows what concerns the user's roles.
#include "sql/system/declarations.h"

namespace spillway::sql::system {
namespace {

constexpr DeclaredView all_privilege_views[] = {
    {"_pg_grants", R"(
      SELECT pg_get_userbyid(g.grantor) AS grantor, CASE g.grantee WHEN 0 THEN 'PUBLIC'::name ELSE
        pg_get_userbyid(g.grantee) END AS grantee, kind, id, nspname, name, attname, privilege_type::varchar
        AS privilege_type, CASE WHEN is_grantable OR pg_has_role(g.grantee, owner, 'USAGE') THEN 'YES' ELSE
        'NO' END::varchar(3) AS is_grantable
      FROM (SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END AS kind, oid AS id, relnamespace AS
          space, relname AS name, NULL::name AS attname, relowner AS owner, coalesce(relacl, acldefault(CASE
          relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) AS acl
        FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'S')
        UNION ALL SELECT 'COLUMN', c.oid, relnamespace, relname, attname, relowner, attacl
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attacl IS NOT NULL
        UNION ALL SELECT 'DOMAIN', oid, typnamespace, typname, NULL, typowner, coalesce(typacl,
          acldefault('T', typowner))
        FROM pg_type WHERE typtype = 'd'
        UNION ALL SELECT 'ROUTINE', oid, pronamespace, proname, NULL, proowner, coalesce(proacl,
          acldefault('f', proowner))
        FROM pg_proc) o
      JOIN pg_namespace n ON n.oid = space, aclexplode(acl) g
      WHERE g.grantee = 0 OR pg_has_role(g.grantor, 'USAGE') OR pg_has_role(g.grantee, 'USAGE'))"},
    {"administrable_role_authorizations", R"(
      SELECT * FROM information_schema.applicable_roles WHERE is_grantable = 'YES')"},
    {"applicable_roles", R"(
      SELECT pg_get_userbyid(member) AS grantee, pg_get_userbyid(roleid) AS role_name, CASE WHEN admin_option
        THEN 'YES' ELSE 'NO' END::varchar(3) AS is_grantable
      FROM (SELECT member, roleid, admin_option FROM pg_auth_members
        UNION ALL SELECT datdba, 6171::oid, false FROM pg_database WHERE datname = current_database()) m
      WHERE pg_has_role(member, 'USAGE'))"},
    {"column_privileges", R"(
      SELECT DISTINCT grantor, grantee, current_database() AS table_catalog, nspname AS table_schema, name AS
        table_name, a.attname AS column_name, privilege_type, is_grantable
      FROM information_schema._pg_grants g JOIN pg_attribute a ON attrelid = id
      WHERE (kind = 'TABLE' OR g.attname = a.attname) AND NOT attisdropped AND privilege_type IN ('INSERT',
        'SELECT', 'UPDATE', 'REFERENCES'))"},
    {"routine_privileges", R"(
      SELECT grantor, grantee, current_database() AS specific_catalog, nspname AS specific_schema,
        concat(name, '_', id)::name AS specific_name, current_database() AS routine_catalog, nspname AS
        routine_schema, name AS routine_name, privilege_type, is_grantable
      FROM information_schema._pg_grants WHERE kind = 'ROUTINE')"},
    {"table_privileges", R"(
      SELECT grantor, grantee, current_database() AS table_catalog, nspname AS table_schema, name AS
        table_name, privilege_type, is_grantable, CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO'
        END::varchar(3) AS with_hierarchy
      FROM information_schema._pg_grants WHERE kind = 'TABLE')"},
    {"usage_privileges", R"(
      SELECT grantor, grantee, current_database() AS object_catalog, nspname AS object_schema, name AS
        object_name, kind::varchar AS object_type, privilege_type, is_grantable
      FROM information_schema._pg_grants WHERE privilege_type = 'USAGE')"},
    {"role_column_grants", R"(
      SELECT * FROM information_schema.column_privileges
      WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE'))"},
    {"role_routine_grants", R"(
      SELECT * FROM information_schema.routine_privileges
      WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE'))"},
    {"role_table_grants", R"(
      SELECT * FROM information_schema.table_privileges
      WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE'))"},
    {"role_usage_grants", R"(
      SELECT * FROM information_schema.usage_privileges
      WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE'))"},
};

}  // namespace

std::span<const DeclaredView> privilege_views() { return all_privilege_views; }

}  // namespace spillway::sql::system
