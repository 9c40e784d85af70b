#include "world/weather.hpp"

namespace tidelock::sim {
namespace {

double maybe_one_in(Random& random, std::uint64_t fewest, std::uint64_t most) {
  return random.chance(0.5) ? 1.0 / static_cast<double>(random.any_scale(fewest, most)) : 0;
}

Latency draw_latency(Random& random, Duration low, Duration high) {
  Latency latency;
  latency.least = random.any_scale(low, high);
  latency.jitter = random.any_scale(low, 2 * latency.least);
  latency.spike_chance = maybe_one_in(random, 200, 20'000);
  latency.longest_spike = random.any_scale(10ms, 1s);
  return latency;
}

}  // namespace

Duration Latency::draw(Random& random) const {
  const Duration usual = least + random.between(0ns, jitter);
  return spike_chance > 0 && random.chance(spike_chance) ? usual + random.any_scale(1ms, longest_spike) : usual;
}

Weather Weather::draw(Random& random) {
  Weather weather;
  weather.network = draw_latency(random, 20us, 2ms);
  weather.bytes_per_second = random.any_scale(10 * kMiB, 2000 * kMiB);
  weather.socket_buffer_bytes = random.any_scale(kKiB, kMiB);
  weather.reset_chance = maybe_one_in(random, 1000, 100'000);
  weather.longest_connection_timeout = random.any_scale(1s, 30s);
  weather.disk = draw_latency(random, 20us, 4ms);
  weather.sector_bytes = std::size_t{1} << random.between(3, 9);
  weather.etcd = draw_latency(random, 200us, 8ms);
  weather.etcd_silence_chance = maybe_one_in(random, 20, 1000);
  weather.etcd_timeout = random.between(500ms, 3s);
  weather.most_drift_ppm = random.any_scale(1, 10'000);
  weather.busy_share = std::array{0.0, 0.0, 0.5, 1.0}[weather.bytes_per_second % 4];
  return weather;
}

void Weather::calm() {
  network.spike_chance = disk.spike_chance = etcd.spike_chance = 0;
  reset_chance = etcd_silence_chance = 0;
}

}  // namespace tidelock::sim
