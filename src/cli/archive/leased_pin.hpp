// Keeps some rounds of the session's run from being trimmed or deleted, for as long as it exists and the loop runs.
// If its process dies, the pin lapses by itself a minute later.
#pragma once

#include <fmt/format.h>

#include "linux/cluster/client_session.hpp"

namespace tidelock::cli {

class LeasedPin {
 public:
  // Throws BadInput if some have been trimmed. If the cluster is too sick to answer, it keeps asking, and lets the
  // caller go on: what can be read then may be all that is left.
  // With a `log`, only that one must have the span. The others keep what they have of it.
  LeasedPin(ClientSession& session, Rounds span, std::optional<LogId> log = std::nullopt)
      : session_(session),
        request_{.verb = Verb::pin,
                 .run = session.view().plan().run,
                 .name = fmt::format("export-{:08x}", session.loop().random() >> 32),
                 .log = log,
                 .span = span,
                 .leased = true} {
    try {
      session.await_pulse(2 * kPatience);
    } catch (const Failure&) {  // This etcd may be a copy, so nothing is asked of the machines that it names.
      return;
    }
    renewals_.emplace(session.loop(), kRenewal, [this] { renew(); });
    std::optional<Answer> answer;
    call_.emplace(session.view(), request_, [&](Answer given) { answer = std::move(given); });
    const auto is_in_view = [&] { return session.view().hurry(), session.view().plan().pins.contains(request_.name); };
    const bool in_time =
        session.run_until([&] { return answer && (!answer->refusal.empty() || is_in_view()); }, kPatience);
    in_time ? call_.reset() : renew();
    if (answer && !answer->refusal.empty()) throw BadInput(answer->refusal);
    if (!in_time) return;
    held_ = session.view().plan().pins.at(request_.name).held;
    request_.span = session.view().plan().pins.at(request_.name).span;
  }

  // Without `first`, from wherever trimming has got to. Nothing if that is beyond the end.
  static std::unique_ptr<LeasedPin> from(ClientSession& session, std::optional<Round> first, Round end,
                                         std::optional<LogId> log = std::nullopt) {
    const auto is_empty = [&] {
      const Status status = session.run_status();
      Round trimmed = 0;
      for (LogId id = 0; id < status.logs.size(); ++id)
        trimmed = std::max(trimmed, log.value_or(id) == id ? status.logs[id].trimmed : 0);
      return first.value_or(trimmed) >= end;
    };
    if (is_empty()) return nullptr;
    std::unique_ptr<LeasedPin> pin;
    try {
      pin = std::make_unique<LeasedPin>(session, Rounds{first.value_or(0), end}, log);
    } catch (const BadInput&) {
      if (is_empty()) return nullptr;  // A trim has overtaken the request.
      throw;
    }
    if (first && pin->span().first > *first)
      throw BadInput(fmt::format("the run starts at round {}: earlier rounds were trimmed", pin->span().first));
    return pin;
  }

  ~LeasedPin() {
    call_.reset();
    renewals_.reset();
    try {
      session_.ask({.verb = Verb::unpin, .run = request_.run, .name = request_.name}, kPatience);
    } catch (const std::exception&) {  // It will lapse.
    }
  }
  LeasedPin(const LeasedPin&) = delete;

  Rounds span() const { return request_.span; }
  Rounds held() const { return held_; }  // With the checkpoint before. Nothing if the cluster has not answered.

 private:
  static constexpr Duration kRenewal = 10s;
  static constexpr Duration kPatience = 5s;

  void renew() {
    call_.emplace(session_.view(), request_, [](const Answer&) {});
  }

  ClientSession& session_;
  Request request_;
  Rounds held_;
  std::optional<ControlCall> call_;
  std::optional<Ticker> renewals_;
};

}  // namespace tidelock::cli
