#include "sql/procedural/program.h"

namespace spillway::sql::procedural {

std::optional<std::pair<VariableId, size_t>> Program::find(int32_t innermost,
                                                           std::span<const std::string_view> name) const {
  std::optional<VariableId> qualified;  // The variable of this block that has the second part as its name.
  for (int32_t place = innermost; place != Name::none; place = names[place].outer) {
    check_for_interrupts();
    const Name& entry = names[place];
    if (!entry.variable) {
      if (qualified && entry.text == name[0]) return {{*qualified, 2}};
      qualified.reset();
      continue;
    }
    const size_t most_parts = variables[*entry.variable].declared.type.is(TypeId::record) ? 2 : 1;
    if (entry.text == name[0] && name.size() <= most_parts) return {{*entry.variable, 1}};
    if (name.size() > 1 && entry.text == name[1] && name.size() <= most_parts + 1 && !qualified)
      qualified = entry.variable;
  }
  return std::nullopt;
}

}  // namespace spillway::sql::procedural
