#include <absl/strings/ascii.h>

#include "sql/settings/parameters.h"

namespace spillway::sql {

bool is_absent_parameter(std::string_view name) {
  constexpr std::string_view names =
      " allow_in_place_tablespaces allow_system_table_mods backend_flush_after backtrace_functions"
      " client_connection_check_interval commit_delay commit_siblings compute_query_id"
      " constraint_exclusion debug_discard_caches debug_pretty_print debug_print_parse"
      " debug_print_plan debug_print_rewritten default_text_search_config dynamic_library_path"
      " exit_on_error force_parallel_mode gin_fuzzy_search_limit ignore_checksum_failure"
      " jit_dump_bitcode lo_compat_privileges local_preload_libraries log_duration log_error_verbosity"
      " log_executor_stats log_min_duration_sample log_min_error_statement log_min_messages"
      " log_parameter_max_length log_parameter_max_length_on_error log_parser_stats log_planner_stats"
      " log_replication_commands log_statement log_statement_sample_rate log_statement_stats"
      " log_temp_files log_transaction_sample_rate max_stack_depth restrict_nonsystem_relation_kind"
      " session_preload_libraries stats_fetch_consistency"
      " temp_file_limit timezone_abbreviations trace_notify"
      " trace_sort track_activities track_counts track_functions track_io_timing track_wal_io_timing"
      " update_process_title wal_compression wal_consistency_checking wal_init_zero"
      " wal_recycle wal_skip_threshold xmlbinary zero_damaged_pages ";
  return name.find(' ') == std::string_view::npos &&
         names.find(" " + absl::AsciiStrToLower(std::string(name)) + " ") != std::string_view::npos;
}

}  // namespace spillway::sql
