// Proves a VDIF thread's sample rate by its frame numbers, a second at a time.
//
// With a rate that is too high every frame fits, and each second's samples would be squeezed into its first part. With
// one that is too low, each second's first part would be stretched over the whole. Only a second's end shows that.
//
// So a second waits until its numbers have ended exactly where the rate says. One that ends elsewhere, as after a lost
// packet, is proven by the next that is exact. Two in a row that agree on another end are refused, and so are seconds
// that have waited too long. Neither the order of the frames nor their times of arrival matter.
#pragma once

#include <map>

#include "radio/vdif/vdif_extension.hpp"

namespace tidelock::radio {

enum class RateVerdict : std::uint8_t { waits, proven, refused };

class RateProof {
 public:
  // A live stream whose headers state the rate waits for nothing, unless its numbers have contradicted them.
  explicit RateProof(bool is_live) : is_live_(is_live) {}

  // Any frame of the stream, with any number. `sample_rate` is a whole number of such frames.
  void see(const VdifHeader& header, const VdifExtension& extension, std::uint64_t sample_rate);
  void see_damage();                                   // In place of a frame.
  void miss(std::int64_t frames) { seen_ += frames; }  // The time of so many has passed.

  RateVerdict verdict(std::int64_t second) const;  // VdifHeader::seconds_after(0).
  // As it would be if the stream ended here. The last second then shows no end, and is taken if nothing is against it.
  RateProof ended() const;
  // Nothing is proven yet, and all the frames fit a lower rate that their headers could mean too.
  bool may_be_lower() const;
  bool has_refused() const { return standing_ == Standing::refused; }  // And nothing has been proven since.
  const std::string& misfit() const { return misfit_; }                // Why the latest seconds were refused.

 private:
  // Places are in samples, and times in frames of the stream.
  struct Second {
    std::int64_t begin = 0;
    std::int64_t end = 0;    // Of the frames that fit the rate.
    bool counts_on = false;  // It has one of the first numbers that do not.
    std::int64_t frames = 0;
    std::int64_t first_seen = 0;
    std::int64_t last_seen = 0;
    RateVerdict verdict = RateVerdict::waits;
  };
  using Seconds = std::map<std::int64_t, Second>;
  using Entry = Seconds::value_type;

  std::int64_t frames_per_second() const { return rate_ / frame_samples_; }
  std::int64_t few_samples() const;
  bool is_over(const Second& second) const;
  bool is_exact(const Second& second) const;
  bool bears_the_rate_out(const Entry& entry) const;
  bool ends_elsewhere(const Entry& entry) const;
  bool agrees_with_the_last(const Entry& entry) const;
  bool cannot_be_loss(const Entry& entry) const;
  void judge();
  void prove_up_to(std::int64_t time);
  void refuse_up_to(std::int64_t time, const Second& witness);

  bool is_live_;
  std::int64_t rate_ = 0;
  std::int64_t frame_samples_ = 0;
  std::int64_t lower_rate_ = 0;
  bool is_stated_ = false;
  Seconds seconds_;
  std::int64_t seen_ = 0;
  bool has_ended_ = false;
  enum class Standing : std::uint8_t { unproven, proven, refused } standing_ = Standing::unproven;
  std::string misfit_;
};

}  // namespace tidelock::radio
