// What others see of an idle session that has given up its Activity for now (pgwire/dormant/dormant_session.h).
// Its methods do what those of Activity do, and any thread reaches them through the ActivityRegistry.
#pragma once

#include "sql/activity/activity.h"

namespace spillway::sql {

class DormantActivity {
 public:
  virtual int32_t backend_id() const = 0;
  virtual const User& user() const = 0;
  virtual const std::string& database() const = 0;
  virtual ActivityReport report() const = 0;
  virtual bool cancel() = 0;
  virtual bool terminate_for_good() = 0;
  virtual bool is_terminated() const = 0;

 protected:
  ~DormantActivity() = default;
};

}  // namespace spillway::sql
