#include "linux/host/receiver_service.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace tidelock {
namespace {

ino_t inode_of(const std::filesystem::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace

ReceiverService::ReceiverService(EventLoop& loop, const std::filesystem::path& machine_folder)
    : loop_(loop),
      places_(std::make_unique<StreamPlaces>(machine_folder)),
      ticker_(loop, kShelvingPeriod, [this] { tick(); }) {
  tick();
}

void ReceiverService::tick() {
  const bool has_lost_its_disk = places_->has_lost_its_disk();
  is_shutting_down_ |= has_lost_its_disk || (places_->has_lost_its_memory() && !renew_memory());
  if (!is_shutting_down_) {
    for (const StreamId id : streams_in(places_->memory()))
      streams_.try_emplace(id, loop_, *places_, id, inode_of(places_->memory(id)));
  }
  has_jobs_ = false;
  bool is_busy = false;
  for (auto next = streams_.begin(); next != streams_.end();) {
    auto& [id, stream] = *next;
    const bool has_gone = !is_shutting_down_ && inode_of(places_->memory(id)) != stream.folder;
    if (is_shutting_down_) stream.shelver.finish();
    has_jobs_ |= tend(id, stream);
    is_busy |= stream.receiver.is_running() || (!has_lost_its_disk && !stream.shelver.is_done());
    next = has_gone && !stream.receiver.is_running() ? streams_.erase(next) : std::next(next);
  }
  if (is_shutting_down_ && !is_busy) loop_.stop();
}

// It is filled from the disk, and the receivers move their rings there. False if they cannot, and so must be ended.
bool ReceiverService::renew_memory() {
  std::unique_ptr<StreamPlaces> next;
  if (!is_shutting_down_) attempt([&] { next = std::make_unique<StreamPlaces>(places_->disk().parent_path()); });
  if (!next || next->memory() != places_->memory()) return false;
  spdlog::warn("{} was deleted, and has been made again", next->memory().string());
  places_ = std::move(next);
  for (auto& [id, stream] : streams_) {
    stream.folder = inode_of(places_->memory(id));
    stream.told_trouble.reset();
  }
  return true;
}

bool ReceiverService::has_samples_in_memory() const {
  const auto has_some = [](const auto& each) { return each.second.shelver.has_samples_in_memory(); };
  return !places_->has_lost_its_disk() && std::ranges::any_of(streams_, has_some);
}

// Says whether it has a job.
bool ReceiverService::tend(StreamId id, Stream& stream) {
  const std::filesystem::path memory = places_->memory(id);
  const std::string shelving = attempt([&] { stream.shelver.tick(); });
  bool has_job = true;
  std::string trouble = attempt([&] {
    const JobFile job = JobFile::parse(read_text(memory / JobFile::kName).value_or(""), id);
    has_job = !job.feeds.empty();
    const bool may_run = has_job && !is_shutting_down_ && inode_of(memory) == stream.folder;
    stream.receiver.tick(may_run ? &job : nullptr, stream.shelver.ring());
  });
  for (const std::string& other : {stream.receiver.trouble(), shelving, stream.shelver.trouble()}) {
    if (trouble.empty()) trouble = other;
  }
  if (trouble != stream.told_trouble && write_text(memory / kTroubleFile, trouble)) {
    stream.told_trouble = trouble;
    if (!trouble.empty() && trouble != stream.receiver.trouble()) spdlog::warn("stream {:016x}: {}", id, trouble);
  }
  return has_job;
}

}  // namespace tidelock
