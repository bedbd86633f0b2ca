#include "sql/parser/keywords.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <pg_query.h>

#include <algorithm>
#include <vector>

#include "sql/parser/library.h"
#include "sql/parser/transformer/raw_tree.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// Each keyword has a token of its own name, with "_P" appended where C has another use for that name.
std::vector<std::string> list_keywords() {
  std::vector<std::string> words;
  for (const ProtobufCEnumValue& token :
       std::span(pg_query__token__descriptor.values, pg_query__token__descriptor.n_values)) {
    std::string word = absl::AsciiStrToLower(token.name);
    if (word.ends_with("_p")) word.resize(word.size() - 2);
    if (keyword_category(word) != KeywordCategory::none) words.push_back(std::move(word));
  }
  std::ranges::sort(words);
  return words;
}

// It takes far less time than starting the scanner, and most names fail it.
bool has_token(const std::string& word) {
  const std::string name = absl::AsciiStrToUpper(word);
  return std::ranges::any_of(std::array{name, name + "_P"}, [](const std::string& token) {
    return protobuf_c_enum_descriptor_get_value_by_name(&pg_query__token__descriptor, token.c_str()) !=
           nullptr;
  });
}

}  // namespace

KeywordCategory keyword_category(const std::string& word) {
  static_assert(static_cast<int>(KeywordCategory::reserved) == PG_QUERY__KEYWORD_KIND__RESERVED_KEYWORD);
  constexpr size_t longest_keyword = 20;
  if (word.size() > longest_keyword || !has_token(word)) return KeywordCategory::none;
  const PgQueryScanResult result = pg_query_scan(word.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  Arena arena;
  const auto& scan = *reinterpret_cast<const PgQuery__ScanResult*>(
      unpack(pg_query__scan_result__descriptor, {result.pbuf.data, result.pbuf.len}, arena));
  return scan.n_tokens == 1 ? static_cast<KeywordCategory>(scan.tokens[0]->keyword_kind)
                            : KeywordCategory::none;
}

std::span<const std::string> all_keywords() {
  static const std::vector<std::string> words = list_keywords();
  return words;
}

// The library leaves out PostgreSQL's table of these, so its grammar is asked.
bool is_bare_label(const std::string& keyword) {
  try {
    const PackedTree tree(("SELECT 1 " + keyword).c_str(), ParsingThread::shared, [](size_t /*bytes*/) {});
    return tree.bytes().find(keyword) != std::string_view::npos;  // ISNULL parses too, but names nothing.
  } catch (const SqlError&) {
    return false;
  }
}

}  // namespace spillway::sql
