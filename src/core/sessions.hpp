#pragma once

#include <map>
#include <memory>

#include "core/network.hpp"

namespace tidelock {

// Owns accepted connections, each in a Session that has a `connection`, until they close. Iterates oldest first.
template <class Session>
class Sessions {
 public:
  Session& add(ConnectionPtr connection) {
    Session& session = sessions_[++last_id_];
    session.connection = std::move(connection);
    session.connection->on_close = [this, id = last_id_](const std::string&) {
      if (on_close) on_close(sessions_.at(id));
      sessions_.erase(id);
    };
    return session;
  }
  void close(const Session& session) {
    std::erase_if(sessions_, [&](const auto& entry) { return &entry.second == &session; });
  }
  auto begin() { return sessions_.begin(); }
  auto end() { return sessions_.end(); }

  std::function<void(Session&)> on_close;  // When the other side closed it.

 private:
  std::map<std::uint64_t, Session> sessions_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tidelock
