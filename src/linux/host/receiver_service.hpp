// `tidelock receivers`: keeps a receiver running for each open job of a machine, and shelves what they hear. It knows
// of no agent and of no etcd.
#pragma once

#include <map>

#include "linux/host/kept_receiver.hpp"
#include "linux/streams/shelver.hpp"

namespace tidelock {

class ReceiverService {
 public:
  // The caller holds the lock of the machine's folder of streams.
  ReceiverService(EventLoop& loop, const std::filesystem::path& machine_folder);

  // Ends the receivers, writes all that they have heard to the disk, and stops the loop. It does so by itself if its
  // folder goes.
  void shut_down() { is_shutting_down_ = true; }
  bool has_streams() const { return !streams_.empty(); }
  bool has_samples_in_memory() const;
  bool has_jobs() const { return has_jobs_; }

 private:
  struct Stream {
    Stream(EventLoop& loop, const StreamPlaces& places, StreamId id, ino_t folder)
        : folder(folder), shelver(loop, places, id), receiver(loop, places.memory(id)) {}

    ino_t folder;  // In memory. The agent may remove it, and make another.
    Shelver shelver;
    KeptReceiver receiver;
    std::optional<std::string> told_trouble;
  };

  void tick();
  bool renew_memory();
  bool tend(StreamId id, Stream& stream);

  EventLoop& loop_;
  std::unique_ptr<StreamPlaces> places_;
  std::map<StreamId, Stream> streams_;
  bool has_jobs_ = true;
  bool is_shutting_down_ = false;
  Ticker ticker_;
};

}  // namespace tidelock
