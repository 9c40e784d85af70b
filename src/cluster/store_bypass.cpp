#include "cluster/store_bypass.hpp"

#include <spdlog/spdlog.h>

#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kCheckPeriod = 1s;
constexpr Duration kCallTimeout = 4s;  // More than that agent gives etcd.
constexpr int kMostSilences = 3;
constexpr const char* kProbeKey = "bypass";  // Never written.
}  // namespace

struct StoreBypass::Call {
  static constexpr std::uint8_t kType = AskBypass::kType + 1;
  enum class Verb : std::uint8_t { get, scan, commit };
  Verb verb = Verb::get;
  std::string key;
  Revision revision = kAbsent;
  Buffer value;
  std::vector<std::tuple<Change::Kind, std::string, Buffer>> also;
  std::string after;
  std::size_t most = 0;
  std::uint64_t id = 0;
  TL_FIELDS(verb, key, revision, value, also, after, most, id)

  void check() const {
    std::size_t bytes = value.size();
    for (const auto& [kind, name, content] : also) {
      bytes += name.size() + content.size();
      well_formed(!name.empty() && (kind != Change::Kind::require || revision != kAnyRevision), "a senseless change");
    }
    well_formed(!key.empty() && bytes <= kMaxValueBytes && also.size() <= kMostChanges, "a call that etcd cannot take");
  }
};

struct StoreBypass::Reply {
  static constexpr std::uint8_t kType = Call::kType;
  PutResult result = PutResult::unknown;  // For a read, `ok` if etcd has answered.
  Revision revision = kAbsent;
  Buffer value;
  std::map<std::string, Buffer> values;
  std::string next;
  std::uint64_t id = 0;
  TL_FIELDS(result, revision, value, values, next, id)
};

void StoreBypass::get(const std::string& key, Revision known, std::function<void(std::optional<Stored>)> done) {
  if (!is_taken_) {
    return own_.get(key, known, life_.guard([this, done = std::move(done)](std::optional<Stored> stored) {
      note_own(stored.has_value());
      done(std::move(stored));
    }));
  }
  ask({Call::Verb::get, key, known}, [done = std::move(done)](const Reply& reply) {
    done(reply.result == PutResult::ok ? std::optional(Stored{reply.revision, reply.value}) : std::nullopt);
  });
}

void StoreBypass::scan(const Scan& scan, std::function<void(std::optional<Page>)> done) {
  if (!is_taken_) return own_.scan(scan, std::move(done));
  ask({Call::Verb::scan, scan.prefix, scan.since, {}, {}, scan.after, scan.most}, [done = std::move(done)](
                                                                                      const Reply& reply) {
    done(reply.result == PutResult::ok ? std::optional(Page{reply.revision, reply.values, reply.next}) : std::nullopt);
  });
}

void StoreBypass::commit(const std::string& key, Buffer value, Revision expected, std::vector<Change> also,
                         Written done) {
  if (!is_taken_) return own_.commit(key, std::move(value), expected, std::move(also), std::move(done));
  Call call{Call::Verb::commit, key, expected, std::move(value)};
  for (const Change& change : also) call.also.emplace_back(change.kind, change.key, change.value);
  ask(std::move(call), [done = std::move(done)](const Reply& reply) { done(reply.result, reply.revision); });
}

// Reads tell enough, since whoever fails to write goes on to read.
void StoreBypass::note_own(bool answered) {
  if (!answered) return try_a_way();
  if (std::exchange(is_taken_, false)) spdlog::warn("etcd can be reached directly again");
  if (connection_ && pending_.empty()) hang_up();
}

void StoreBypass::try_a_way() {
  if (connection_ || loop_.now() < try_at_) return;
  const std::optional<Way> way = choose_();
  if (!way) return;
  try_at_ = loop_.now() + kCheckPeriod;
  silences_ = 0;
  connection_ = network_.dial(way->address, Lane::checkpoint);
  connection_->on_message = [this](const Message& message) { hear(expect<Reply>(message)); };
  connection_->on_close = [this](const std::string&) { hang_up(); };
  send(*connection_, way->opening);
  ask({Call::Verb::get, kProbeKey},
      way_life_.guard([this](const Reply& reply) { reply.result == PutResult::ok ? check_own() : hang_up(); }));
}

// The first comes after etcd has answered that agent, and so tells a cut from an outage that has ended.
void StoreBypass::check_own() {
  own_.get(kProbeKey, kAbsent, way_life_.guard([this](const std::optional<Stored>& stored) {
    loop_.after(kCheckPeriod, way_life_.guard([this] { check_own(); }));
    if (stored) return note_own(true);
    if (!std::exchange(is_taken_, true)) spdlog::warn("etcd is out of reach; asking it by way of an agent");
  }));
}

void StoreBypass::ask(Call call, Done done) {
  pending_[call.id = ++last_id_] = std::move(done);
  send(*connection_, call);
  loop_.after(kCallTimeout, way_life_.guard([this, id = call.id] {
    if (pending_.contains(id)) hang_up();
  }));
}

// What a caller throws is no fault of the connection's, so it is called from the loop.
void StoreBypass::hear(Reply reply) {
  auto call = pending_.extract(reply.id);
  well_formed(!call.empty(), "an answer to nothing");
  silences_ = reply.result == PutResult::unknown ? silences_ + 1 : 0;
  loop_.post(life_.guard([done = std::move(call.mapped()), reply = std::move(reply)] { done(reply); }));
  if (silences_ >= kMostSilences) hang_up();
}

void StoreBypass::hang_up() {
  connection_.reset();
  is_taken_ = false;
  way_life_.renew();
  for (auto& call : std::exchange(pending_, {})) loop_.post(life_.guard([done = std::move(call.second)] { done({}); }));
}

void BypassServer::adopt(ConnectionPtr connection, Store& store) {
  if (!connection->may_write()) return;
  Session& session = sessions_.add(std::move(connection));
  session.connection->on_message = [&session, &store](const Message& message) {
    serve(session, store, expect<StoreBypass::Call>(message));
  };
}

void BypassServer::serve(Session& session, Store& store, const StoreBypass::Call& call) {
  using Reply = StoreBypass::Reply;
  using Verb = StoreBypass::Call::Verb;
  const std::function<void(Reply)> answer = session.life.guard([&session, id = call.id](Reply reply) {
    reply.id = id;
    send(*session.connection, reply);
  });
  if (call.verb == Verb::get) {
    return store.get(call.key, call.revision, [answer](const std::optional<Stored>& stored) {
      answer(stored ? Reply{PutResult::ok, stored->revision, stored->value} : Reply{});
    });
  }
  if (call.verb == Verb::scan) {
    return store.scan({call.key, call.revision, call.after, call.most}, [answer](const std::optional<Page>& page) {
      answer(page ? Reply{PutResult::ok, page->revision, {}, page->values, page->next} : Reply{});
    });
  }
  well_formed(call.verb == Verb::commit, "an unknown call");
  std::vector<Change> also;
  for (const auto& [kind, key, value] : call.also) also.push_back({kind, key, value});
  store.commit(call.key, call.value, call.revision, std::move(also), [answer](PutResult result, Revision revision) {
    answer({result, revision});
  });
}

}  // namespace tidelock
