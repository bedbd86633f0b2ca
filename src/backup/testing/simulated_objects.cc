#include "backup/testing/simulated_objects.h"

#include <absl/functional/function_ref.h>

#include <set>

namespace spillway::backup {

class SimulatedObjects::Client final : public ObjectStorage {
 public:
  Client(SimulatedObjects& service, Conditions& conditions) : service_(service), conditions_(conditions) {}

  Result<Listing> list(const Name& prefix, const std::string& after) override {
    Listing listing;
    RETURN_IF_ERROR(call(prefix.bucket, [&] {
      std::set<std::string> folders;
      for (auto entry = service_.versions_.lower_bound(std::max(prefix.key, after + '\0'));
           entry != service_.versions_.end() && entry->first.starts_with(prefix.key); ++entry) {
        const auto& [key, versions] = *entry;
        const size_t slash = key.find('/', prefix.key.size());
        if (slash != std::string::npos) folders.insert(key.substr(0, slash + 1));
        if (slash == std::string::npos) listing.objects.push_back({key, versions.front().size(), "first"});
      }
      listing.folders.assign(folders.begin(), folders.end());
      return Status();
    }));
    return listing;
  }

  Status get(const std::string& bucket, const Object& object, uint64_t offset,
             std::span<char> buffer) override {
    return call(bucket, [&]() -> Status {
      if (!service_.versions_.contains(object.key)) return error(Code::not_found, "no such key");
      const Bytes content = service_.first_version(object.key);
      if (offset + buffer.size() > content.size()) return error(Code::corrupt, "it ends too early");
      copy_bytes(buffer.data(), content.substr(offset, buffer.size()));
      conditions_.fetched_bytes += buffer.size();
      return {};
    });
  }

  Status put(const Name& name, Bytes content) override {
    return call(name.bucket, [&] { return add(name.key, std::string(content)); });
  }

  Status erase(const Name& name) override {
    return call(name.bucket, [&]() -> Status {
      if (!conditions_.may_delete) return error(Code::not_permitted, "access denied");
      service_.lose(name.key);
      return {};
    });
  }

  Result<Upload> begin_upload(const Name& name) override {
    Upload upload{name, std::to_string(service_.random_.next())};
    RETURN_IF_ERROR(call(name.bucket, [&] {
      service_.uploads_[upload.id];
      return Status();
    }));
    return upload;
  }

  Result<std::string> put_part(const Upload& upload, size_t part, Bytes content) override {
    RETURN_IF_ERROR(call(upload.name.bucket, [&] {
      service_.uploads_.at(upload.id)[part] = content;
      return Status();
    }));
    return std::to_string(part);
  }

  Status complete(const Upload& upload, const std::vector<std::string>& receipts) override {
    return call(upload.name.bucket, [&]() -> Status {
      auto parts = service_.uploads_.extract(upload.id);
      if (!parts) return error(Code::not_found, "no such upload");
      std::string content;
      for (size_t part = 0; part < receipts.size(); ++part) {
        const std::string& bytes = parts.mapped().at(part);
        CHECK(receipts[part] == std::to_string(part));
        CHECK(part + 1 == receipts.size() || bytes.size() >= least_part_bytes);
        content += bytes;
      }
      return add(upload.name.key, std::move(content));
    });
  }

  Status abandon(const Upload& upload) override {
    service_.uploads_.erase(upload.id);
    return {};
  }

 private:
  Status call(const std::string& name, absl::FunctionRef<Status()> effect) {
    RETURN_IF_ERROR(io::sleep_for(conditions_.delay));
    if (conditions_.is_down) return error(Code::unavailable, "the service is down");
    if (name != bucket) return error(Code::not_permitted, "no such bucket");
    const bool fails = service_.random_.next() % 100 < conditions_.failure_percent;
    if (fails && service_.random_.next() % 2 == 0) return error(Code::unavailable, "slow down");
    Status status = effect();
    RETURN_IF_ERROR(io::sleep_for(conditions_.delay));
    return fails ? error(Code::timed_out, "the answer was lost") : status;
  }

  Status add(const std::string& key, std::string content) {
    if (!conditions_.may_put(key)) return error(Code::not_permitted, "access denied");
    conditions_.sent_bytes += content.size();
    service_.versions_[key].push_back(std::move(content));
    return {};
  }

  SimulatedObjects& service_;
  Conditions& conditions_;
};

SimulatedObjects::~SimulatedObjects() {
  for (const auto& [machine, conditions] : conditions_) set_object_storage(machine, nullptr);
}

SimulatedObjects::Conditions& SimulatedObjects::connect(io::Machine& machine) {
  const auto [entry, is_new] = conditions_.try_emplace(&machine);
  if (is_new) set_object_storage(&machine, std::make_shared<Client>(*this, entry->second));
  return entry->second;
}

std::vector<std::string> SimulatedObjects::keys(std::string_view text) const {
  std::vector<std::string> found;
  for (const auto& [key, versions] : versions_) {
    if (key.find(text) != std::string::npos) found.push_back(key);
  }
  return found;
}

std::vector<std::string> SimulatedObjects::overwritten_keys() const {
  std::vector<std::string> found = keys();
  std::erase_if(found, [this](const std::string& key) { return versions_.at(key).size() == 1; });
  return found;
}

}  // namespace spillway::backup
