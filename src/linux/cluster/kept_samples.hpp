// The samples of a feed that receivers have and its log has not: on the machines, in the folders of a cluster that is
// not running, and in this user's own folders on this host.
#pragma once

#include "agent/sources/pull.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/streams/shelf.hpp"

namespace tidelock {

// All of it blocks, and throws Failure or BadInput.
class KeptSamples {
 public:
  KeptSamples(const ClusterLocation& cluster, const std::string& feed_name);

  const Plan& plan() const { return plan_; }
  const LogLayout& layout() const { return plan_.logs[feed_]; }
  bool is_log_growing() const;
  Round end() const;  // Of the last round that any are of; but 0 while the log is taking them itself.
  // The machines that are down, and may have some. Empty if there are none.
  std::string absent_holders() const;
  // Puts them in the place of the flags in those frames, but not into a round whose other samples they contradict.
  // Says how many bytes it has filled.
  std::uint64_t fill(Round first, std::span<std::byte> frames);

 private:
  struct Stream {
    ByteSet held;
    std::function<std::vector<SampleSpan>(ByteSpan)> read;
  };

  void look_in(const std::filesystem::path& folder);
  void look_in_spool(const std::filesystem::path& folder);
  void add_shelf(const std::shared_ptr<StreamShelf>& shelf, const ByteSet& needed,
                 const std::vector<SampleSpan>& in_memory);
  void look_on(MachineId machine);
  std::pair<Pulled, std::vector<SampleSpan>> pull(MachineId machine, StreamId stream, ByteSpan wanted);

  std::optional<ClientSession> session_;
  Plan plan_;
  LogId feed_ = 0;
  std::map<MachineId, ConnectionPtr> connections_;
  std::vector<Stream> streams_;
};

}  // namespace tidelock
