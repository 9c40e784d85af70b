// All of one machine's logs, and the log lane of its port.
#pragma once

#include "core/sessions.hpp"
#include "log/repairer.hpp"
#include "log/scrubber.hpp"

namespace tidelock {

class LogService {
 public:
  explicit LogService(LogHost host);
  ~LogService();

  void follow_directory();
  std::vector<Holding> holdings() const;
  bool disk_full() const;

 private:
  struct Session {
    ConnectionPtr connection;
    ConnectionPtr head;  // For a writer on a detour.
    Lifetime request;
    bool busy = false;  // Each fetch costs a read from the disk, so they must not pile up.

    void reply(const Fetched& answer, Buffers records = {});
  };

  HeldLog* find(RunId run, LogId log);
  void receive(Session& session, const Message& message);
  void lead_to_head(Session& session, const Detour& detour);
  void serve(Session& session, const Fetch& request, bool may_wait);

  LogHost host_;
  HeldLogs logs_;
  Sessions<Session> sessions_;  // Readers, and connections that have not yet said what they are for.
  Repairer repairer_;
  Scrubber scrubber_;
  Ticker ticker_;
};

}  // namespace tidelock
