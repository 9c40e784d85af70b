#include "linux/etcd/etcd_store.hpp"

#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <nlohmann/json.hpp>

namespace tidelock {
namespace {

using nlohmann::json;
using Deadline = EtcdGateway::Deadline;

constexpr std::string_view kKeyPrefix = "/tidelock/";
constexpr std::size_t kWorkers = 4;
constexpr Duration kCallTimeout = 3s;  // Time in the queue included.
constexpr Revision kRevisionsKept = 256;
// An etcd that compacts itself by revision does so every five minutes, and a cluster writes about 25 times a second.
constexpr Revision kMostRevisions = 32'768;
constexpr int kForbidden = 403;
constexpr int kBadRequest = 400;
// etcd allows 128 operations at each level of a transaction, less those of the level above.
constexpr std::size_t kChangesPerGroup = 64;
static_assert(Store::kMostChanges <= (kChangesPerGroup - 1) * kChangesPerGroup);

Deadline new_deadline() { return std::chrono::steady_clock::now() + kCallTimeout; }

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string from_base64(std::string_view text) {
  const std::size_t padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  std::string bytes(text.size() / 4 * 3, '\0');
  well_formed(text.size() % 4 == 0 && EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                                      reinterpret_cast<const unsigned char*>(text.data()),
                                                      static_cast<int>(text.size())) == std::ssize(bytes),
              "a value is not base64");
  bytes.resize(bytes.size() - padding);
  return bytes;
}

Revision to_revision(const json& field) {
  const auto& text = field.get_ref<const std::string&>();
  Revision revision = 0;
  std::from_chars(text.data(), text.data() + text.size(), revision);
  well_formed(revision > 0, "a revision is not a positive number");
  return revision;
}

std::string full_key(const std::string& key) { return to_base64(std::string(kKeyPrefix) + key); }

// The first key beyond all that start so.
std::string end_of(const std::string& prefix) {
  std::string end = std::string(kKeyPrefix) + prefix;
  ++end.back();
  return to_base64(end);
}

json operation(const Change& change) {
  json target{{"key", full_key(change.key)}};
  if (change.kind == Change::Kind::put) target["value"] = to_base64(change.value.text());
  if (change.kind == Change::Kind::remove_prefix) target["range_end"] = end_of(change.key);
  return {{change.kind == Change::Kind::put ? "request_put" : "request_delete_range", target}};
}

// If the key is at `expected`, writes `value` if there is one. Otherwise reads the key. All in one step.
std::string transaction(const std::string& key, Revision expected, const std::optional<Buffer>& value,
                        const std::vector<Change>& also = {}) {
  const std::string name = full_key(key);
  json request;
  if (expected != kAnyRevision || !value) {
    request["compare"][0] = {{"key", name}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", expected}};
    request["failure"][0]["request_range"] = {{"key", name}, {"keys_only", value.has_value()}};
  }
  if (value) request["success"][0] = operation({Change::Kind::put, key, *value});
  for (std::size_t count = 0; const Change& change : also) {
    if (change.kind == Change::Kind::require) {
      TL_ASSERT(expected != kAnyRevision);
      request["compare"].push_back(
          {{"key", full_key(change.key)}, {"target", "VERSION"}, {"result", "GREATER"}, {"version", 0}});
    } else {
      request["success"][1 + count++ / kChangesPerGroup]["request_txn"]["success"].push_back(operation(change));
    }
  }
  return request.dump();
}

std::string range_read(const Scan& scan) {
  json request;
  request["success"][0]["request_range"] = {{"key", full_key(scan.after.empty() ? scan.prefix : scan.after + '\0')},
                                            {"range_end", end_of(scan.prefix)},
                                            {"min_mod_revision", scan.since == kAbsent ? 0 : scan.since + 1},
                                            {"limit", scan.most}};
  return request.dump();
}

// No revision is kAnyRevision, so this always takes the branch that reads.
std::string past_read(const std::string& key, Revision when) {
  json request = json::parse(transaction(key, kAnyRevision, {}));
  request["failure"][0]["request_range"]["revision"] = when;
  return request.dump();
}

struct Outcome {
  bool matched = false;
  Revision store_revision = 0;
  EtcdStore::Entry found;       // If it did not match.
  bool maybe_repeated = false;  // An earlier try got no answer.
  Page page;                    // If it was a scan.
};

Page parse_page(const json& range, Revision revision) {
  Page page{revision};
  if (!range.contains("kvs")) return page;
  for (const json& entry : range.at("kvs")) {
    const std::string key = from_base64(entry.at("key").get<std::string>());
    well_formed(key.starts_with(kKeyPrefix), "a key is not ours");
    page.values[key.substr(kKeyPrefix.size())] = Buffer(from_base64(entry.value("value", "")));
  }
  if (range.value("more", false) && !page.values.empty()) page.next = page.values.rbegin()->first;
  return page;
}

// The gateway leaves out every field that is false, zero or empty.
Outcome parse_outcome(const std::string& body) {
  const json reply = json::parse(body);
  Outcome outcome{reply.value("succeeded", false), to_revision(reply.at("header").at("revision"))};
  const json::json_pointer scanned("/responses/0/response_range");
  if (outcome.matched && reply.contains(scanned)) outcome.page = parse_page(reply.at(scanned), outcome.store_revision);
  if (outcome.matched) return outcome;
  const json& range = reply.at("responses").at(0).at("response_range");
  if (!range.contains("kvs")) return outcome;
  const json& entry = range.at("kvs").at(0);
  outcome.found = {
      {to_revision(entry.at("mod_revision")), Buffer(from_base64(entry.value("value", "")))},
      {to_revision(entry.value("create_revision", json("1"))), to_revision(entry.value("version", json("1")))}};
  return outcome;
}

// Tries each member at most once.
std::optional<Outcome> transact(EtcdGateway& gateway, const std::string& request, bool may_repeat, Deadline deadline) {
  bool maybe_heard = false;
  for (std::size_t tries = 0; tries < gateway.members() && (may_repeat || !maybe_heard); ++tries) {
    const EtcdGateway::Reply reply = gateway.post("/v3/kv/txn", request, deadline);
    try {
      if (reply.body) {
        Outcome outcome = parse_outcome(*reply.body);
        outcome.maybe_repeated = maybe_heard;
        return outcome;
      }
    } catch (const json::exception&) {
      gateway.reject("the reply is not etcd's");
    } catch (const Malformed& error) {
      gateway.reject(error.what());
    }
    maybe_heard |= reply.maybe_heard;
  }
  return {};
}

}  // namespace

EtcdStore::EtcdStore(Loop& loop, EtcdAccess access, Duration renewal)
    : gateway_(std::move(access)), workers_(loop, "etcd", kWorkers) {
  if (gateway_.has_login())
    renewals_.emplace(loop, renewal, [this] { look_up("renewal", kAbsent, [](const auto&) {}); });
}

void EtcdStore::get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) {
  look_up(key, known, std::move(done));
}

void EtcdStore::look_up(const std::string& key, Revision known, std::function<void(std::optional<Entry>)> done) {
  read(transaction(key, known, {}), known, std::move(done));
}

void EtcdStore::look_back(const std::string& key, Revision when, std::function<void(std::optional<Entry>)> done) {
  read(past_read(key, when), kAbsent, std::move(done));
}

void EtcdStore::read(std::string request, Revision known, std::function<void(std::optional<Entry>)> done) {
  workers_.submit(
      [this, request = std::move(request), known, deadline = new_deadline()]() -> std::optional<Entry> {
        const auto outcome = transact(gateway_, request, true, deadline);
        if (!outcome) return {};
        return outcome->matched ? Entry{{known}} : outcome->found;
      },
      std::move(done));
}

void EtcdStore::scan(const Scan& scan, std::function<void(std::optional<Page>)> done) {
  workers_.submit(
      [this, request = range_read(scan), deadline = new_deadline()]() -> std::optional<Page> {
        const auto outcome = transact(gateway_, request, true, deadline);
        return outcome ? std::optional(outcome->page) : std::nullopt;
      },
      std::move(done));
}

// A conditional write may be sent twice, since at most one of the two can match. If the second does not, though, the
// cause may be the first. An unconditional one may not: a late first copy could undo a newer write.
void EtcdStore::commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also,
                       Written done) {
  if (value.size() > kMaxValueBytes + kSpareBytes || also.size() > kMostChanges) {
    // Whoever took over would try the same, so this must not be the end of the process.
    spdlog::error("cannot write {} to etcd: {} bytes and {} other changes are too much", key, value.size(),
                  also.size());
    return workers_.submit([] { return PutResult::unknown; },
                           [done = std::move(done)](PutResult result) { done(result, kAbsent); });
  }
  workers_.submit(
      [=, this, deadline = new_deadline()] {
        return transact(gateway_, transaction(key, expected, value, also), expected != kAnyRevision, deadline);
      },
      [this, done = std::move(done)](const std::optional<Outcome>& outcome) {
        if (!outcome || (!outcome->matched && outcome->maybe_repeated)) return done(PutResult::unknown, kAbsent);
        if (!outcome->matched) return done(PutResult::conflict, outcome->found.revision);
        compact_if_due(outcome->store_revision);
        done(PutResult::ok, outcome->store_revision);
      });
}

// etcd keeps every old value until told otherwise. The duty falls to whoever writes a round number, so writers need
// not agree on anything, and a turn that is missed is made up by the next.
void EtcdStore::compact_if_due(Revision written) {
  if (written % kRevisionsKept != 0 || written == kRevisionsKept) return;
  const std::string request = json{{"revision", written - kRevisionsKept}}.dump();
  workers_.submit([=, this] { return gateway_.ask("/v3/kv/compaction", request, new_deadline()); },
                  [this, written](const EtcdGateway::Reply& reply) {
                    if (reply.status == kForbidden && std::exchange(may_compact_, false))
                      spdlog::warn(
                          "etcd lets only root compact it, so its members need --auto-compaction-mode=revision "
                          "--auto-compaction-retention=256");
                    is_overgrown_ &= !reply.body && written > kMostRevisions;
                    if (!reply.body && written > kMostRevisions) check_history(written);
                  });
}

// Whoever compacts it, an old revision can no longer be read.
void EtcdStore::check_history(Revision written) {
  const std::string request = json{{"key", full_key("renewal")}, {"revision", written - kMostRevisions}}.dump();
  workers_.submit([=, this] { return gateway_.ask("/v3/kv/range", request, new_deadline()); },
                  [this](const EtcdGateway::Reply& reply) {
                    if (reply.body || reply.status == kBadRequest) is_overgrown_ = reply.body.has_value();
                  });
}

}  // namespace tidelock
