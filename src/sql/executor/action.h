// A command that returns no rows, made from a function.
#pragma once

#include <memory>
#include <string_view>

#include "sql/executor/command.h"

namespace spillway::sql {

template <typename Function>
std::unique_ptr<Command> make_action(std::string_view tag, Function function) {
  class Action final : public Command {
   public:
    Action(std::string_view tag, Function function) : tag_(tag), function_(std::move(function)) {}

    Completion run(Execution& execution, RowSink& /*rows*/) const override {
      function_(execution);
      return {tag_};
    }

   private:
    std::string_view tag_;
    Function function_;
  };
  return std::make_unique<Action>(tag, std::move(function));
}

}  // namespace spillway::sql
