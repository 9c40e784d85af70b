#include "agent/sources/lasting_reads.hpp"

namespace tidelock {
namespace {
constexpr Duration kLongestAnswer = 200ms;
constexpr Duration kLongestUnclaimed = 10s;  // Its collector has gone by then.
}  // namespace

void LastingReads::answer(const Pull& pull, Done done) {
  const auto [found, is_new] = reads_.try_emplace(pull.read);
  Read& read = found->second;
  read.done = std::move(done);  // A collector that asks again has given up its last question.
  reply_after(read.samples ? 0ms : kLongestAnswer, pull.read);
  if (!is_new) return;
  streams_.read(pull.stream, pull.wanted, read.life.guard([this, &read, name = pull.read](auto samples) {
    read.samples = std::move(samples);
    read.done ? reply(name) : reply_after(kLongestUnclaimed, name);
  }));
}

void LastingReads::reply_after(Duration time, std::uint64_t name) {
  Lifetime& timer = reads_.at(name).timer;
  timer.renew();
  loop_.after(time, timer.guard([this, name] { reply(name); }));
}

void LastingReads::reply(std::uint64_t name) {
  Read& read = reads_.at(name);
  const Done done = std::exchange(read.done, nullptr);
  const Samples samples = std::exchange(read.samples, std::nullopt);
  if (samples) reads_.erase(name);
  if (done) done(samples);
}

}  // namespace tidelock
