#include "linux/etcd/etcd_store.hpp"

#include <openssl/evp.h>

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

// If the key is at `expected`, writes `value` if there is one. Otherwise reads the key. All in one step.
std::string transaction(const std::string& key, Revision expected, const std::optional<Buffer>& value) {
  const std::string name = to_base64(std::string(kKeyPrefix) + key);
  json request;
  if (expected != kAnyRevision || !value) {
    request["compare"][0] = {{"key", name}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", expected}};
    request["failure"][0]["request_range"] = {{"key", name}, {"keys_only", value.has_value()}};
  }
  if (value) request["success"][0]["request_put"] = {{"key", name}, {"value", to_base64(value->text())}};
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
};

// The gateway leaves out every field that is false, zero or empty.
Outcome parse_outcome(const std::string& body) {
  const json reply = json::parse(body);
  Outcome outcome{reply.value("succeeded", false), to_revision(reply.at("header").at("revision"))};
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

EtcdStore::EtcdStore(Loop& loop, EtcdAccess access) : gateway_(std::move(access)), workers_(loop, "etcd", kWorkers) {}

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

// A conditional write may be sent twice, since at most one of the two can match. If the second does not, though, the
// cause may be the first. An unconditional one may not: a late first copy could undo a newer write.
void EtcdStore::put(const std::string& key, Buffer value, Revision expected,
                    std::function<void(PutResult, Revision)> done) {
  TL_ASSERT(value.size() <= kMaxValueBytes + kSpareBytes);
  workers_.submit(
      [=, this, deadline = new_deadline()] {
        return transact(gateway_, transaction(key, expected, value), expected != kAnyRevision, deadline);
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
  workers_.submit([=, this] { return gateway_.post("/v3/kv/compaction", request, new_deadline()); },
                  [](const EtcdGateway::Reply&) {});
}

}  // namespace tidelock
