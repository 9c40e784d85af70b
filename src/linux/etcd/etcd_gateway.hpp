// Blocking calls to the JSON gateways of an etcd cluster's members. Any thread may make them.
#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "linux/etcd/etcd_access.hpp"

namespace tidelock {

class EtcdGateway {
 public:
  using Deadline = std::chrono::steady_clock::time_point;
  struct Reply {
    std::optional<std::string> body;  // Nothing unless the member said OK.
    bool maybe_heard = false;         // Whether the request may have reached it.
    bool needs_login = false;
    bool has_no_logins = false;
    int status = 0;  // HTTP's, if the member gave one.
  };

  // Throws BadInput.
  explicit EtcdGateway(EtcdAccess access);
  ~EtcdGateway();

  std::size_t members() const { return access_.urls.size(); }
  bool has_login() const { return !login_request_.empty(); }
  // Asks the current member, once. If that fails, the next member becomes current, for all callers.
  // Nothing is sent after the deadline, but a login that is under way is waited for.
  Reply post(const std::string& path, const std::string& body, Deadline deadline);
  // The same for a request that a sound member may turn down. That is no failure of the member.
  Reply ask(const std::string& path, const std::string& body, Deadline deadline);
  // Counts a reply that made no sense as a failure.
  void reject(const std::string& reason);
  // Fails the calls in progress and all later ones, at once.
  void cancel();
  std::string last_error() const;

 private:
  struct Session;
  Reply call(const std::string& path, const std::string& body, Deadline deadline, bool may_be_refused);
  Reply exchange(const std::string& path, const std::string& body, const std::string& token, Deadline deadline,
                 bool may_be_refused = false);
  std::optional<std::string> token(const std::optional<std::string>& refused, Deadline deadline);
  Session* borrow();
  void discard(Session* session);
  void give_back(Session* session, const std::string& error);
  void blame(std::size_t member, const std::string& error);

  EtcdAccess access_;
  std::string login_request_;
  std::mutex login_mutex_;  // Guards the token, so that only one caller logs in.
  std::optional<std::string> token_;
  Deadline token_used_at_;
  std::atomic<Deadline> token_worked_at_;  // Or was asked for.
  mutable std::mutex mutex_;               // Guards all below.
  std::list<Session> sessions_;
  std::size_t current_ = 0;
  std::string last_error_;
  bool cancelled_ = false;
};

}  // namespace tidelock
