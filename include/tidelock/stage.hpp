// All that the author of a stage includes.
//
// A stage is a deterministic step function. The runtime owns the loop: it hands the stage one frame from each input
// and one frame to fill for each port, and now and then saves or restores the stage's state. After a failure it runs
// some rounds again, so a stage must depend on nothing but its parameters, its state and its inputs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

namespace tidelock {

using Round = std::uint64_t;

// A frame's memory is the stage's only until step() returns. It is aligned to the largest power of two, up to 64, that
// divides its size.
template <class Byte>
struct FrameView {
  Byte* data = nullptr;
  std::size_t size = 0;

  template <class T>
  auto as() const {
    using Element = std::conditional_t<std::is_const_v<Byte>, const T, T>;
    return std::span<Element>(reinterpret_cast<Element*>(data), size / sizeof(T));
  }
  // In a step of several rounds, the frames follow one another with no gaps.
  FrameView later(std::size_t rounds) const { return {data + rounds * size, size}; }
};
using InputFrame = FrameView<const std::byte>;
using PortFrame = FrameView<std::byte>;

struct Step {
  Round round = 0;
  std::span<const InputFrame> inputs;
  std::span<const PortFrame> ports;  // They hold leftovers: write every byte.
  std::size_t rounds = 1;            // From `round` on. Never more than StageType::most_rounds.
};

// Saves or restores, so that one function lists a stage's state for both.
class State {
 public:
  virtual void bytes(std::span<std::byte> memory) = 0;

  template <class... Fields>
  void operator()(Fields&... fields) {
    (field(fields), ...);
  }

 protected:
  ~State() = default;

 private:
  template <class T>
  void field(T& value) {
    static_assert(std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>);
    bytes(std::as_writable_bytes(std::span(&value, 1)));
  }
  template <class T, class Allocator>
  void field(std::vector<T, Allocator>& values) {
    static_assert(std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>);
    std::uint64_t count = values.size();
    field(count);
    values.resize(count);
    bytes(std::as_writable_bytes(std::span(values)));
  }
};

class Stage {
 public:
  virtual ~Stage() = default;
  virtual void step(const Step& step) = 0;
  // Lists everything that one round leaves for the next. A stage with threads keeps them off a field while it is
  // listed.
  virtual void state(State& /*state*/) {}
};

using Value = std::variant<std::int64_t, double, bool, std::string, std::vector<std::int64_t>, std::vector<double>>;
enum class Kind { integer, real, boolean, text, integers, reals };  // In the order of Value.

struct Parameter {
  std::string name;
  Kind kind = Kind::integer;
  std::optional<Value> fallback = std::nullopt;  // Without one, the graph must give a value.
  std::int64_t min = INT64_MIN;                  // For integers.
  std::int64_t max = INT64_MAX;
  bool is_lag = false;
};

// For a stage that must know which round of the sources it has: in round r, it is their round r - lag. A graph is
// refused unless the links' delays add up to this on every path from a source.
inline Parameter lag_parameter() { return {.name = "lag", .min = 0, .is_lag = true}; }

// One node's place in the graph. Every declared parameter is present, with its declared kind.
struct Setup {
  std::map<std::string, Value> params;
  std::vector<std::size_t> input_bytes;
  std::vector<std::size_t> port_bytes;

  template <class T = std::int64_t>
  const T& get(const std::string& name) const {
    return std::get<T>(params.at(name));
  }
};

// Refuses a graph from StageType::check. Say what would fix it.
inline void require(bool holds, const std::string& remedy) {
  if (!holds) throw std::invalid_argument(remedy);
}

struct Count {
  std::size_t min = 0;
  std::size_t max = SIZE_MAX;
};

// Rough figures are enough: they steer placement and warnings, never the bytes.
struct Cost {
  double round_ns = 1000;
  std::size_t state_bytes = 0;
};

struct StageType {
  std::string name;
  Count inputs = {};
  Count ports = {};
  std::vector<Parameter> params = {};
  void (*check)(const Setup&) = nullptr;
  Cost (*cost)(const Setup&) = nullptr;
  std::unique_ptr<Stage> (*make)(const Setup&) = nullptr;
  // Raise it to take several rounds in a step. They are grouped differently in every run, which must not change a bit.
  std::size_t most_rounds = 1;
};

template <class S>
std::unique_ptr<Stage> make(const Setup& setup) {
  return std::make_unique<S>(setup);
}

// A plugin is refused unless it agrees on this. Raise the version with any change to the types above. The sizes catch
// a plugin that was built with another C++ library, or with its debug containers.
inline constexpr std::uint64_t kPluginVersion = 3;
inline constexpr std::uint64_t kPluginAbi = kPluginVersion << 32 | sizeof(StageType) << 16 | sizeof(Setup);

}  // namespace tidelock

// Exports stage types from a plugin. Use it once: TIDELOCK_PLUGIN({.name = "mine", .make = tidelock::make<Mine>})
#define TIDELOCK_PLUGIN(...)                                                                                         \
  extern "C" [[gnu::visibility("default")]] const std::uint64_t tidelock_plugin_abi = ::tidelock::kPluginAbi;        \
  extern "C" [[gnu::visibility("default")]] void tidelock_plugin_stages(std::vector<::tidelock::StageType>& types) { \
    types = std::vector<::tidelock::StageType>{__VA_ARGS__};                                                         \
  }
