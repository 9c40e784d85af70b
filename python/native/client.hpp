// The C++ clients as blocking calls. Each has a loop of its own, which runs on the calling thread and only during a
// call. Nothing here knows Python: callers let go of the GIL, and `pause` is their chance to raise KeyboardInterrupt.
#pragma once

#include <future>

#include "client/feed_client.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/cluster/local_cluster.hpp"

namespace tidelock::python {

class Client : public ClientSession {
 public:
  // `pause` runs many times a second during any call, and may throw.
  Client(const ClusterAccess& access, Task pause);

 private:
  Ticker pauses_;
};

class Feeder {
 public:
  Feeder(ClusterLocation cluster, const std::string& node, Round first, Task pause);

  std::size_t frame_bytes() const { return frame_bytes_; }
  Round acked() const { return feed_->acked(); }
  // Returns once all the frames are acknowledged. After it has thrown, the feeder is of no more use.
  void write(ByteView frames);

 private:
  void await(const std::function<bool()>& done);

  ClusterLocation cluster_;
  Client client_;
  std::size_t frame_bytes_ = 0;
  std::optional<FeedClient> feed_;
  bool interrupted_ = false;
};

// A LocalCluster with a thread to look after it, so that it restarts its agents while Python does other things.
class BackgroundCluster {
 public:
  explicit BackgroundCluster(const LocalCluster::Options& options);
  ~BackgroundCluster() { close(); }

  void close();
  const std::string& page_url() const { return page_url_; }

 private:
  EventLoop loop_;
  std::promise<std::string> ready_;
  std::string page_url_;
  std::jthread thread_;
};

}  // namespace tidelock::python
