// Calling a function that PostgreSQL has and Spillway lacks is not the caller's mistake, so it gets
// another error than a misspelt name does.
#include <algorithm>
#include <array>

#include "sql/expression/binding/routine.h"

namespace spillway::sql {
namespace {

constexpr auto families = std::to_array<std::string_view>(
    {"array_", "enum_", "has_", "inet", "json", "justify_", "lo_", "make_", "pg_", "pgp_", "range_",
     "regexp_", "regr_", "similarity", "word_similarity", "to_", "ts_", "txid_", "xml"});

constexpr auto family_endings =
    std::to_array<std::string_view>({"_to_xml", "_to_xmlschema", "_to_xml_and_xmlschema"});

// From pg_proc in PostgreSQL 15, without the functions behind operators, types and indexes.
constexpr std::string_view names =
    " abbrev abs acos acosd acosh age area ascii asin asind asinh atan atan2 atan2d atand atanh avg bit "
    "bit_and bit_count bit_length bit_or bit_xor bool bool_and bool_or box bpchar broadcast btrim "
    "cardinality cash_words cbrt ceil ceiling center char char_length character_length chr cidr circle "
    "clock_timestamp col_description concat concat_ws convert convert_from convert_to corr cos cosd cosh "
    "cot cotd count covar_pop covar_samp cume_dist current_database current_query current_schema "
    "current_schemas current_setting current_user currval date date_bin date_part date_trunc decode degrees"
    " dense_rank diagonal diameter div encode every exp extract factorial family first_value float4 float8 "
    "floor format format_type gcd gen_random_uuid generate_series generate_subscripts get_bit get_byte "
    "get_current_ts_config getdatabaseencoding getpgusername height host hostmask initcap int2 int4 int8 "
    "interval is_normalized isempty isfinite lag last_value lastval lcm lead left length like like_escape "
    "line ln log log10 loread lower lower_inc lower_inf lowrite lpad lseg ltrim macaddr macaddr8 "
    "macaddr8_set7bit masklen max md5 min min_scale mod mode money mxid_age name netmask network nextval "
    "normalize notlike now npoints nth_value ntile num_nonnulls num_nulls numeric numnode obj_description "
    "octet_length oid oidvectortypes overlaps overlay parse_ident path pclose percent_rank percentile_cont "
    "percentile_disc phraseto_tsquery pi plainto_tsquery point polygon popen position pow power querytree "
    "quote_ident quote_literal quote_nullable radians radius random rank regclass repeat replace reverse "
    "right round row_number row_security_active row_to_json rpad rtrim scale session_user set_bit set_byte "
    "set_config set_masklen setseed setval setweight sha224 sha256 sha384 sha512 shobj_description sign "
    "similar_escape similar_to_escape sin sind sinh slope split_part sqrt statement_timestamp stddev "
    "stddev_pop stddev_samp string_agg string_to_array string_to_table strip strpos substr substring sum "
    "tan tand tanh text textlen time timeofday timestamp timestamptz timetz timezone transaction_timestamp "
    "translate trim_array trim_scale trunc tsquery_phrase tsvector_to_array unistr unnest upper upper_inc "
    "upper_inf var_pop var_samp varbit varchar variance version websearch_to_tsquery width width_bucket xid"
    " xpath xpath_exists "
    "daterange int4range int8range numrange tsrange tstzrange datemultirange int4multirange int8multirange "
    "nummultirange tsmultirange tstzmultirange makeaclitem suppress_redundant_updates_trigger "
    "tsvector_update_trigger tsvector_update_trigger_column ";

}  // namespace

bool is_postgres_function(std::string_view name) {
  return std::ranges::any_of(families, [&](std::string_view prefix) { return name.starts_with(prefix); }) ||
         std::ranges::any_of(family_endings, [&](std::string_view end) { return name.ends_with(end); }) ||
         names.find(" " + std::string(name) + " ") != std::string_view::npos;
}

}  // namespace spillway::sql
