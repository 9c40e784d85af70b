// A computer's files, twice over: as a reader sees them, and as they are sure to survive a power cut.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/disk.hpp"
#include "world/weather.hpp"

namespace tidelock::sim {

class Drive {
 public:
  using Image = std::map<std::string, std::string>;  // Contents by path.

  Drive(Random& random, const Weather& weather) : random_(random), weather_(weather) {}

  // For checkers. A view lasts until the world runs again.
  std::vector<std::string> paths(std::string_view prefix = {}) const;
  std::optional<std::string_view> visible(const std::string& path) const;
  // Nothing unless the name is durable. While it is being replaced, the old content. Gaps between writes are zeros.
  std::optional<std::string_view> durable(const std::string& path) const;
  // Called when a write has been synced, and for each file that a listing makes durable.
  std::function<void(const std::string& path, std::uint64_t offset, std::size_t size)> on_durable;
  std::uint64_t used_bytes() const { return used_bytes_; }
  std::uint64_t bytes_asked_for() const { return bytes_asked_for_; }  // By all reads so far.
  std::uint64_t free_bytes() const {
    return std::min(capacity_bytes_ - std::min(capacity_bytes_, used_bytes_),
                    size_bytes_ - std::min(size_bytes_, used_bytes_ + kept_bytes()));
  }
  // For the files and the room that is kept, together. To lower it is to have another program write.
  void set_size(std::uint64_t bytes) { size_bytes_ = bytes; }

  // Faults.
  void cut_power();
  void flip_bit(const std::string& path, std::uint64_t bit);
  // Gives the path of the file that it damaged, if any under `prefix` has bytes.
  std::optional<std::string> flip_random_bit(std::string_view prefix = {});
  void settle_removals();  // No power cut will bring back what has been removed so far.
  Image snapshot() const;  // Of what is durable.
  void restore(const Image& image);
  void plant(const std::string& path, std::string_view bytes);  // For setting the scene.
  void wipe() { restore({}); }
  static constexpr std::uint64_t kAmpleBytes = std::uint64_t{1} << 40;
  // A quota on the files, whatever room is kept.
  void set_capacity(std::uint64_t bytes) {
    capacity_bytes_ = bytes;
    was_limited_ |= bytes < kAmpleBytes;
  }
  bool was_limited() const { return was_limited_; }
  void fail_next_syncs(unsigned count, unsigned after_sound = 0) {
    syncs_to_fail_ = count;
    sound_syncs_first_ = after_sound;
  }
  // Operations stop wherever they have got to, and go on from there when the drive no longer hangs.
  enum class Hang { nothing, writes, everything };
  void hang(Hang what) { hang_ = what; }
  // Reads give nothing of the files whose paths end so.
  void fail_reads(std::optional<std::string> ending) { unreadable_ = std::move(ending); }

 private:
  friend class ProcessDisk;

  struct File {
    std::string visible;
    std::string durable;  // Never longer than `visible`.
    bool named = false;   // A removed file lives on while operations on it are under way.
  };
  using FilePtr = std::shared_ptr<File>;

  struct Name {
    FilePtr file;
    std::vector<FilePtr> earlier;  // What else a power cut may leave under this name. Null is no file.
    std::uint64_t removals = 0;
  };

  std::uint64_t kept_bytes() const {
    const auto count = kept_bytes_.lock();
    return count ? (*count)() : 0;
  }
  FilePtr find(const std::string& path) const;
  void point(Name& name, FilePtr file);
  bool write(File& file, std::uint64_t offset, std::string_view bytes);  // False if only a part fitted.
  bool sync_fails();
  void sync(File& file, std::uint64_t offset, std::size_t size);
  void forget(File& file, std::uint64_t offset, std::size_t size);
  void tear(File& file);

  Random& random_;
  const Weather& weather_;
  std::map<std::string, Name, std::less<>> names_;  // Never erased, so that operations can hold on to them.
  std::uint64_t used_bytes_ = 0;
  std::uint64_t bytes_asked_for_ = 0;
  std::uint64_t capacity_bytes_ = kAmpleBytes;
  bool was_limited_ = false;
  std::uint64_t size_bytes_ = kAmpleBytes;
  std::weak_ptr<std::function<std::uint64_t()>> kept_bytes_;  // By the last process that kept any.
  unsigned syncs_to_fail_ = 0;
  unsigned sound_syncs_first_ = 0;
  Hang hang_ = Hang::nothing;
  std::optional<std::string> unreadable_;
};

}  // namespace tidelock::sim
