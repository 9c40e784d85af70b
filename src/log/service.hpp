// All that one machine has of one run's logs.
#pragma once

#include "core/sessions.hpp"
#include "log/file_watch.hpp"
#include "log/read_backs.hpp"
#include "log/repairer.hpp"
#include "log/scrubber.hpp"

namespace tidelock {

class LogService {
 public:
  explicit LogService(LogHost host);

  void follow_directory();
  // This version of the directory is on the machine's disk. If it only would be, but for lack of room, then trimming
  // may still go ahead, since that is what makes room.
  void note_saved(const Directory& version, bool durable);
  void limit(LogId feed, Round end) {
    if (logs_.contains(feed)) logs_.at(feed).limit(end);
  }
  void hold_new_heads(bool holds) { host_.holds_new_heads = holds; }
  void note_rewind_points(const std::function<Round(LogId)>& of_log) {
    for (auto& [log, held] : logs_) held.note_rewind_point(of_log(log));
  }
  Repairer& repairer() { return repairer_; }
  void press_repair(LogId log, CopyId id) { repairer_.press(log, id); }
  void read_back(LogId log, CopyId id) { read_backs_.ask(log, id); }
  void release(LogId log, CopyId id);
  void adopt(ConnectionPtr connection, const Message& first);
  // From now on, no other source may write to the feed while its head is here.
  void admit_source(LogId feed, std::uint64_t token);
  std::uint64_t admitted_source(LogId feed) const;
  const Head* head(LogId log) const { return logs_.contains(log) ? logs_.at(log).head() : nullptr; }
  void scrub_some() { scrubber_.read_next(); }

  std::vector<FileInfo> files();  // By path, with the sizes that they must have.
  std::vector<Holding> holdings() const;
  std::vector<MemberLag> member_lags() const;
  // The least that any feed of which it is the head has been waiting for a quorum; nothing if there is none.
  std::optional<std::uint32_t> commit_wait_ms() const;
  bool loading() const;
  bool disk_full() const;
  Duration write_latency() const;  // The worst among its open tails.
  bool scrubbed() const { return scrubber_.has_read_all(); }
  bool in_use() const { return host_.access.loop.now() < in_use_until_; }

 private:
  struct Session {
    ConnectionPtr connection;
    ConnectionPtr head;              // For a writer on a detour.
    std::unique_ptr<Fetcher> asker;  // For a reader on one.
    Incarnation head_is = 0;
    Lifetime request;
    bool busy = false;  // Each fetch costs a read from the disk, so they must not pile up.

    void reply(const Fetched& answer, Buffers records = {});
  };

  HeldLog* find(RunId run, LogId log);
  void receive(Session& session, const Message& message);
  void ask_head(Session& session, const Fetch& request, MachineId head);
  void lead_to_head(Session& session, const Detour& detour);
  void serve(Session& session, const Fetch& request, bool may_wait, bool has_turn = false);

  LogHost host_;
  Witness witness_;
  HeldLogs logs_;
  Sessions<Session> sessions_;  // Readers, and writers on a detour.
  Repairer repairer_;
  Scrubber scrubber_;
  ReadBacks read_backs_;
  FileWatch file_watch_;
  Time in_use_until_ = -kNever;
  Ticker ticker_;
};

}  // namespace tidelock
