#include "graph/shared_thread.hpp"

#include <cfenv>

namespace tidelock {
namespace {

// While it lives, the thread has that mode, and any change is made to that.
class InMode {
 public:
  explicit InMode(femode_t& mode) : mode_(mode) {
    fegetmode(&outer_);
    fesetmode(&mode_);
  }
  InMode(const InMode&) = delete;
  ~InMode() {
    fegetmode(&mode_);
    fesetmode(&outer_);
  }

 private:
  femode_t& mode_;
  femode_t outer_{};
};

class KeptApart final : public Stage {
 public:
  KeptApart(const StageType& type, const Setup& setup) {
    fegetmode(&mode_);
    const InMode in(mode_);
    stage_ = type.make(setup);
  }
  KeptApart(const KeptApart&) = delete;
  ~KeptApart() override {
    const InMode in(mode_);
    stage_.reset();
  }

  void step(const Step& step) override {
    const InMode in(mode_);
    stage_->step(step);
  }
  void state(State& state) override {
    const InMode in(mode_);
    stage_->state(state);
  }

 private:
  femode_t mode_{};
  std::unique_ptr<Stage> stage_;
};

}  // namespace

std::unique_ptr<Stage> make_for_shared_thread(const StageType& type, const Setup& setup) {
  return std::make_unique<KeptApart>(type, setup);
}

}  // namespace tidelock
