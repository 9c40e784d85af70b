#include "linux/os/event_loop.hpp"

#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <csignal>

#include "linux/os/crew.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMostWorkers = 2;                // So that one large run does not keep a small one waiting.
constexpr std::size_t kWorthSharingBytes = 32 * kKiB;  // Fewer take less time than it takes to wake a thread.
// A trip to a log on this machine is several tasks, each posted by the last. They must not take a long turn apiece.
constexpr Duration kLongTurn = 10ms;
constexpr int kMostPasses = 4;

std::mt19937_64 seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

void run_all(std::deque<Task>& tasks) {
  for (std::size_t count = tasks.size(); count > 0; --count) {  // What these add waits for the next turn.
    const Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
  }
}

}  // namespace

void Watch::set_events(std::uint32_t events) {
  if (std::exchange(entry_->events, events) == events) return;
  epoll_event event{events, {.ptr = entry_.get()}};
  or_fail(epoll_ctl(entry_->loop->epoll_.get(), EPOLL_CTL_MOD, entry_->fd, &event), "watch a descriptor");
}

void Watch::Unwatch::operator()(Entry* entry) const {
  epoll_ctl(entry->loop->epoll_.get(), EPOLL_CTL_DEL, entry->fd, nullptr);
  for (epoll_event& event : entry->loop->ready_) {
    if (event.data.ptr == entry) event.data.ptr = nullptr;
  }
  delete entry;
}

EventLoop::EventLoop()
    : epoll_(or_fail(epoll_create1(EPOLL_CLOEXEC), "create an event loop")),
      random_(seeded_generator()),
      wake_(or_fail(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an event loop")),
      // Edge-triggered, so that the counter never has to be read.
      wake_watch_(watch(wake_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {})),
      workers_(std::make_unique<WorkerPool>(*this, "offload", kMostWorkers)),
      crew_(std::make_unique<Crew>(*this)) {}

EventLoop::~EventLoop() {
  workers_.reset();
  crew_.reset();
  // A task may own things that call the loop as they are destroyed.
  while (!(timers_.empty() && due_.empty() && turn_end_.empty() && posted_.empty())) {
    std::exchange(timers_, {});
    std::exchange(due_, {});
    std::exchange(turn_end_, {});
    std::exchange(posted_, {});
  }
}

void EventLoop::run() {
  while (!std::exchange(stopping_, false)) {
    wait(prepare_to_sleep());
    const Time began = now();
    run_watches();
    run_timers();
    for (int pass = 0; pass < kMostPasses; ++pass) {
      run_posted();
      run_all(turn_end_);
      if (stopping_ || now() - began < kLongTurn) break;
    }
  }
}

void EventLoop::stop() {
  post([this] { stopping_ = true; });
}

Time EventLoop::now() const { return std::chrono::steady_clock::now().time_since_epoch(); }

Duration EventLoop::unix_time() const { return std::chrono::system_clock::now().time_since_epoch(); }

void EventLoop::after(Duration delay, Task task) {
  timers_.emplace(now() + std::clamp(delay, Duration::zero(), kNever), std::move(task));
}

void EventLoop::post(Task task) {
  const std::lock_guard lock(mutex_);  // Held throughout: the task may well end the loop's life.
  posted_.push_back(std::move(task));
  if (std::exchange(asleep_, false)) eventfd_write(wake_.get(), 1);
}

void EventLoop::run_elsewhere(Task work, Task done) {
  workers_->submit([work = std::move(work)] { return work(), true; }, [done = std::move(done)](bool) { done(); });
}

bool EventLoop::would_share(std::size_t bytes) {
  if (!crew_) return false;  // The loop is being destroyed.
  return shares_when ? shares_when() : may_share && bytes >= kWorthSharingBytes && crew_->is_needed();
}

void EventLoop::run_beside(Task work, Task done) { crew_->run(std::move(work), std::move(done)); }

Watch EventLoop::watch(int fd, std::uint32_t events, Watch::Callback callback) {
  auto entry = std::make_unique<Watch::Entry>(
      Watch::Entry{this, fd, events, std::make_shared<Watch::Callback>(std::move(callback))});
  epoll_event event{events, {.ptr = entry.get()}};
  or_fail(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watch a descriptor");
  Watch watch;
  watch.entry_.reset(entry.release());
  return watch;
}

void EventLoop::on_signal(int signal, Task task) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  signals_.erase(signal);
  Signal& entry = signals_[signal];
  entry.fd = Fd(or_fail(signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK), "watch a signal"));
  entry.watch = watch(entry.fd.get(), EPOLLIN, [fd = entry.fd.get(), task = std::move(task)](std::uint32_t) {
    signalfd_siginfo info;
    if (read(fd, &info, sizeof info) > 0) task();
  });
}

Duration EventLoop::prepare_to_sleep() {
  if (!due_.empty() || !turn_end_.empty()) return 0s;
  const Duration timeout = timers_.empty() ? 1h : std::clamp<Duration>(timers_.begin()->first - now(), 0s, 1h);
  const std::lock_guard lock(mutex_);
  asleep_ = posted_.empty() && timeout > 0s;
  return asleep_ ? timeout : 0s;
}

void EventLoop::wait(Duration timeout) {
  const int capacity = static_cast<int>(events_.size());
  const timespec precise{timeout / 1s, (timeout % 1s).count()};
  int count = epoll_pwait2(epoll_.get(), events_.data(), capacity, &precise, nullptr);
  if (count < 0 && errno == ENOSYS) {  // Before Linux 5.11, timers are good to a millisecond.
    const auto rounded = std::chrono::ceil<std::chrono::milliseconds>(timeout);
    count = epoll_wait(epoll_.get(), events_.data(), capacity, static_cast<int>(rounded.count()));
  }
  if (count < 0 && errno == EINTR) {
    // The process was frozen. Hear what arrived meanwhile before any timeout passes judgement.
    count = epoll_wait(epoll_.get(), events_.data(), capacity, 0);
  }
  // It grows until one turn serves all that are ready. Or else one among thousands, such as the coordinator's, would
  // wait for dozens of turns, each with its timers.
  if (count == capacity) events_.resize(4 * events_.size());
  ready_ = std::span(events_).first(or_fail(count, "wait for events"));
  const std::lock_guard lock(mutex_);
  asleep_ = false;
}

void EventLoop::run_watches() {
  while (!ready_.empty()) {
    const epoll_event event = ready_.front();
    ready_ = ready_.subspan(1);
    if (event.data.ptr == nullptr) continue;
    const auto callback = static_cast<Watch::Entry*>(event.data.ptr)->callback;  // It may destroy its watch.
    (*callback)(event.events);
  }
}

void EventLoop::run_timers() {
  const Time start = now();
  while (!timers_.empty() && timers_.begin()->first < start) timers_.extract(timers_.begin()).mapped()();
}

void EventLoop::run_posted() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(posted_, std::back_inserter(due_));
    posted_.clear();
  }
  run_all(due_);
}

}  // namespace tidelock
