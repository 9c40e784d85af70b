#include "linux/os/worker_pool.hpp"

#include "linux/os/freed_memory.hpp"

namespace tidelock {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_all();
  threads_.clear();
}

void WorkerPool::enqueue(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const std::size_t wanted = std::min(busy_.size() + jobs_.size(), max_threads_);
  lock.unlock();
  changed_.notify_one();
  if (threads_.size() >= wanted) return;
  try {
    threads_.push_back(start_thread(name_, [this] { serve(); }));
  } catch (const std::system_error&) {  // The process may have no more. That should cost only time.
    if (!threads_.empty()) return;
    Job own = std::move(jobs_.back());
    jobs_.pop_back();
    own.work();
    loop_.post([own = std::move(own)] { own.done(); });
  }
}

Duration WorkerPool::longest_at_work() {
  const std::lock_guard lock(mutex_);
  return busy_.empty() ? Duration{} : std::chrono::steady_clock::now() - busy_.front();
}

void WorkerPool::serve() {
  auto gave_back_at = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return closing_ || !jobs_.empty(); });
    if (closing_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    const auto began = busy_.insert(busy_.end(), std::chrono::steady_clock::now());
    lock.unlock();
    job.work();
    lock.lock();
    busy_.erase(began);  // Before the callback can submit more, or that would start a thread for nothing.
    lock.unlock();
    loop_.post([job = std::move(job)] { job.done(); });
    if (const auto now = std::chrono::steady_clock::now(); now - gave_back_at > kGiveBackPeriod) {
      gave_back_at = now;
      give_back_end_of_heap();
    }
    lock.lock();
  }
}

}  // namespace tidelock
