// Letting go of the GIL. pybind11's own guards abort the process if it exits while a daemon thread is in a call: Python
// ends such a thread by unwinding its stack when it asks for the GIL, and they ask in a destructor.
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

namespace tidelock::python {

class Unlocked {
 public:
  Unlocked() { unlock(); }
  ~Unlocked() { lock(); }
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;

  // Only while one of these exists. Runs Python's signal handlers, and throws what they raise.
  static void heed_signals() {
    lock();
    std::exception_ptr raised;
    if (PyErr_CheckSignals() != 0) raised = std::make_exception_ptr(pybind11::error_already_set());
    unlock();
    if (raised) std::rethrow_exception(raised);
  }

 private:
  static void unlock() { state_ = PyEval_SaveThread(); }
  static void lock() {
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      for (;;) pause();  // The process is about to end.
    }
  }

  static inline thread_local PyThreadState* state_ = nullptr;
};

}  // namespace tidelock::python
