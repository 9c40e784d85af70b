// Gives the controller and the attendant a cluster's feeds to write, and news of how far they have got.
#pragma once

#include "linux/cluster/client_session.hpp"
#include "radio/correlator/feeds.hpp"

namespace tidelock::cli {

class ClusterFeeds {
 public:
  // `on_progress` gets each status, which was asked for only after the last was dealt with. `on_news` follows it, and
  // also any news from a writer.
  ClusterFeeds(ClientSession& session, const radio::Correlator& correlator,
               std::function<void(radio::Progress)> on_progress, Task on_news);

  radio::OpenFeed opener();
  bool ended() const { return !session_.view().plan().under_way(); }

 private:
  void ask();
  void report(const Status& status);

  ClientSession& session_;
  const radio::Correlator& correlator_;
  std::function<void(radio::Progress)> on_progress_;
  Task on_news_;
  std::optional<ControlCall> call_;
  Lifetime life_;
};

}  // namespace tidelock::cli
