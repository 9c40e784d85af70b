// A stage that counts its rounds at the far end of a large state. `place` says where that lies.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <tidelock/stage.hpp>

class LargeState : public tidelock::Stage {
 public:
  explicit LargeState(const tidelock::Setup& setup) : place_(setup.get<std::string>("place")), padding_(2'000'000) {
    const int kind = place_ == "shared" ? MAP_SHARED : MAP_PRIVATE;
    count_ = static_cast<std::uint32_t*>(mmap(nullptr, kPage, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0));
    if (place_ == "wiped") madvise(count_, kPage, MADV_WIPEONFORK);
    if (place_ == "left out") madvise(count_, kPage, MADV_DONTFORK);
    if (place_ == "descriptor") file_ = memfd_create("count", 0);
    if (place_ == "handler") std::signal(SIGCHLD, [](int) { children_heard_ = children_heard_ + 1; });
  }

  void step(const tidelock::Step& step) override {
    store(load() + 1);
    const bool has_children = place_ == "child" || place_ == "handler";
    const std::uint32_t answer = has_children && step.round % 100 == 0 ? ask_a_child() : 0;
    for (std::uint32_t& word : step.ports[0].as<std::uint32_t>()) word = load() + answer;
  }

  // It is slow, so that a node which went on meanwhile would have counted further.
  void state(tidelock::State& state) override {
    state(padding_);
    if (place_ == "nowhere") state.bytes({static_cast<std::byte*>(forbidden_), kPage});
    usleep(10'000);
    std::uint32_t count = load();
    const std::uint32_t before = count;
    state(count);
    if (count != before) store(count);
  }

 private:
  static constexpr std::size_t kPage = 4096;

  static std::uint32_t ask_a_child() {
    children_heard_ = 0;
    const pid_t child = fork();
    if (child == 0) _exit(7);
    usleep(20'000);
    int status = 0;
    waitpid(child, &status, 0);
    return WEXITSTATUS(status) + children_heard_;
  }
  std::uint32_t load() {
    if (file_ >= 0 && pread(file_, count_, sizeof *count_, 0) < 0) std::abort();
    return *count_;
  }
  void store(std::uint32_t count) {
    *count_ = count;
    if (file_ >= 0 && pwrite(file_, count_, sizeof *count_, 0) < 0) std::abort();
  }

  static inline volatile std::sig_atomic_t children_heard_ = 0;
  std::string place_;
  std::vector<std::uint32_t> padding_;
  std::uint32_t* count_;
  int file_ = -1;
  void* forbidden_ = mmap(nullptr, kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
};

TIDELOCK_PLUGIN({.name = "large_state",
                 .ports = {1, 1},
                 .params = {{.name = "place", .kind = tidelock::Kind::text}},
                 .make = tidelock::make<LargeState>})
