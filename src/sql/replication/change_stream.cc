#include "sql/replication/change_stream.h"

#include <absl/cleanup/cleanup.h>
#include <endian.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <utility>

#include "base/codec.h"
#include "sql/catalog/publication.h"
#include "sql/executor/workspace.h"
#include "sql/replication/feed_reader.h"
#include "sql/replication/lag_tracker.h"
#include "sql/replication/slot_creation.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration pause_when_caught_up = 10ms;
constexpr io::Duration time_between_listens = 100ms;
constexpr io::Duration most_time_between_keepalives = 10s;

class ChangeStream {
 public:
  ChangeStream(SessionState& session, const ReplicationSlot& slot, FeedPosition start,
               FeedReader::Publications publications, OutputOptions options)
      : session_(session),
        slots_(session.workspace.replication_slots()),
        slot_(slot.name),
        reader_(session.catalog.catalog().database(), slots_, slot, std::move(publications), start, options) {
  }

  void run() {
    show_progress();
    const absl::Cleanup hide = [this] { slots_.show_stream(slot_, std::nullopt); };
    session_.client.begin_copy_both();
    for (bool goes_on = true; goes_on;) {
      check_for_interrupts();
      const FeedPosition settled = slots_.log().settled();
      const FeedReader::Batch* batch = reader_.read(session_.clock_timestamp());
      session_.catalog.refresh();
      session_.rights.follow();
      require_right_to_replicate(session_);
      if (batch != nullptr) send(*batch);
      // Pausing also under traffic makes the batches large.
      const bool has_caught_up = batch == nullptr || reader_.reached() >= settled;
      progress_.has_caught_up |= has_caught_up;
      if (has_caught_up || io::now() >= listened_at_ + time_between_listens)
        goes_on = listen(has_caught_up ? pause_when_caught_up : 1ms);
    }
    session_.client.end_copy_out();
  }

 private:
  // A partition can be read through its table. One that has been dropped has no grants left to go by.
  void require_right_to_read(ObjectId id, ObjectId whole) {
    SessionRights& rights = session_.rights;
    const Schema& schema = *session_.catalog.schema();
    for (const ObjectId each : {id, whole}) {
      if (const auto* table = schema.find<Table>(each);
          table != nullptr && rights.holds(*table, Privileges::select))
        return;
    }
    if (const auto* table = schema.find<Table>(id)) fail_permission_denied(*table);
    if (!rights.authority().has(predefined_role::read_all_data))
      fail(sqlstate::insufficient_privilege,
           "only a member of pg_read_all_data may read the changes of a dropped table");
  }

  // FR4 holds for a table that the consumer may not read too.
  void send(const FeedReader::Batch& batch) {
    std::optional<SqlError> refusal;
    size_t permitted_bytes = batch.messages.size();
    for (const auto& [table, offset] : batch.tables) {
      try {
        if (offset < permitted_bytes) require_right_to_read(table.first, table.second);
      } catch (const SqlError& error) {
        refusal = error;
        permitted_bytes = offset;
      }
    }
    if (batch.last_commit && !refusal) {
      for (LagTracker& lag : lags_) lag.note_sent(*batch.last_commit, io::now());
    }
    send_messages(batch, permitted_bytes);
    if (refusal) throw SqlError(*refusal);
  }

  void send_messages(const FeedReader::Batch& batch, size_t bytes) {
    auto long_value = batch.long_values.begin();
    std::vector<Bytes> parts;
    for (Decoder in(Bytes(batch.messages).substr(0, bytes)); !in.at_end();) {
      check_for_interrupts();
      parts = {in.get_sized()};
      const size_t end = bytes - in.rest().size();
      for (; long_value != batch.long_values.end() && long_value->offset <= end; ++long_value) {
        const Bytes rest = Bytes(batch.messages).substr(long_value->offset, end - long_value->offset);
        parts.back().remove_suffix(rest.size());
        parts.insert(parts.end(), {long_value->bytes, rest});
      }
      session_.client.write_stream_data(parts, [this](Bytes reply) { take(reply); });
    }
  }

  void send_keepalive() {
    message_ = "k";
    append_big_endian<uint64_t>(message_, raw(reader_.reached()));
    append_big_endian<int64_t>(message_, session_.clock_timestamp());
    message_ += io::now() >= heard_at_ + time_between_keepalives_ ? '\1' : '\0';  // Whether it should answer.
    session_.client.write_copy_data(message_);
    told_ = reader_.reached();
    told_at_ = io::now();
  }

  void take(Bytes reply) {
    constexpr size_t flushed_at = 1 + sizeof(uint64_t);
    constexpr size_t request_at = 1 + 4 * sizeof(uint64_t);
    heard_at_ = io::now();
    if (!reply.starts_with('r') || reply.size() < flushed_at + sizeof(uint64_t)) return;
    is_asked_ |= reply.size() > request_at && reply[request_at] != 0;
    slots_.confirm(
        slot_, std::min(FeedPosition{be64toh(load<uint64_t>(reply.data() + flushed_at))}, reader_.reached()));
    if (reply.size() > request_at) note_report(reply.substr(1));
  }

  void note_report(Bytes report) {
    Decoder in(report);
    for (size_t i = 0; i < lags_.size(); ++i) {
      const FeedPosition position{be64toh(in.get<uint64_t>())};
      const std::optional<io::Duration> lag = lags_.at(i).take_report(position, heard_at_);
      progress_.stages.at(i) = {position, position == FeedPosition{} ? std::nullopt : lag};
    }
    progress_.reply_time = static_cast<int64_t>(be64toh(in.get<uint64_t>()));
    show_progress();
  }

  void show_progress() {
    progress_.sent = reader_.reached();
    slots_.show_stream(slot_, progress_);
  }

  // False if the client has ended the stream.
  bool listen(io::Duration patience) {
    show_progress();
    const bool has_news = told_ != reader_.reached() && io::now() >= told_at_ + time_between_listens;
    if (has_news || io::now() >= told_at_ + time_between_keepalives_) send_keepalive();
    listened_at_ = io::now();
    if (!session_.client.exchange_copy_data(patience, [this](Bytes reply) { take(reply); })) return false;
    if (std::exchange(is_asked_, false)) send_keepalive();
    // Otherwise a consumer whose machine has vanished would keep its successor from the slot.
    if (timeout_ > 0s && listened_at_ > heard_at_ + timeout_)
      fail(sqlstate::admin_shutdown, "terminating connection due to replication timeout");
    return true;
  }

  SessionState& session_;
  ReplicationSlots& slots_;
  const std::string slot_;
  const io::Duration timeout_ = duration_setting(session_.settings.show("wal_sender_timeout"));
  // The second keepalive after a reply asks for the next, which leaves the consumer half of the timeout.
  const io::Duration time_between_keepalives_ = timeout_ > 0s
                                                    ? std::min(timeout_ / 4, most_time_between_keepalives)
                                                    : most_time_between_keepalives;
  FeedReader reader_;
  StreamProgress progress_;
  std::array<LagTracker, 3> lags_;  // One for each stage of the progress.
  std::string message_;
  FeedPosition told_ = FeedPosition::endless;
  bool is_asked_ = false;  // For a keepalive.
  io::Instant told_at_;
  io::Instant listened_at_;
  io::Instant heard_at_ = io::now();
};

}  // namespace

void stream_changes(SessionState& session, std::string_view name, FeedPosition start,
                    std::vector<std::string> publications, OutputOptions options) {
  reject(session.settings.client_encoding() != nullptr, "replication in another encoding than UTF8");
  ReplicationSlots& slots = session.workspace.replication_slots();
  const auto claim = std::make_shared<const int32_t>(session.backend_id());
  const ReplicationSlot slot = slots.claim(name, claim);
  if (slot.database != session.search_path().database())
    fail(sqlstate::object_not_in_prerequisite_state,
         R"(replication slot "{}" was not created in this database)", name);
  slots.require_changes_after(name, start);  // It says more than a publication that is missing.
  FeedReader::Publications definitions;
  std::vector<const Publication*> wanted;
  for (const std::string& publication : publications) {
    const Schema& schema = *session.catalog.schema();
    const Publication* found = find_publication(schema, slot.database, publication);
    if (found == nullptr) fail(sqlstate::undefined_object, R"(publication "{}" does not exist)", publication);
    wanted.push_back(&definitions.emplace(publication, *found).first->second);
  }
  slots.admit_consumer(slot, start, wanted);
  // It runs for months, so it is no transaction and has no timeout.
  session.block.rollback();
  session.transaction.begin_statement();
  ChangeStream(session, slot, std::max(start, slot.confirmed), std::move(definitions), options).run();
}

}  // namespace spillway::sql
