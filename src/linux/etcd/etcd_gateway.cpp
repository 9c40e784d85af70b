#include "linux/etcd/etcd_gateway.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <httplib.h>

#include <spdlog/spdlog.h>
#include <fstream>
#include <nlohmann/json.hpp>

#include "core/store.hpp"
#include "core/types.hpp"
#include "linux/disk/folder.hpp"
#include "linux/etcd/unix_url.hpp"
#include "linux/network/socket.hpp"
#include "linux/os/thread.hpp"

namespace tidelock {
namespace {

constexpr Duration kPatienceWithOneOfMany = 1s;
constexpr Duration kLoginPatience = 60s;
constexpr const char* kVersionPath = "/version";
constexpr const char* kLoginPath = "/v3/auth/authenticate";
constexpr std::size_t kMaxReplyBytes = 64 * Store::kMaxValueBytes;  // A page of a scan, in base64.

std::string checked_url(std::string url) {
  if (const auto socket = socket_in(url)) {
    if (access(socket->c_str(), W_OK) == 0 || errno != EACCES) return url;
    throw BadInput(fmt::format("cannot use etcd at {}: {}", url, error_text()));
  }
  if (url.ends_with('/')) url.pop_back();
  const bool known_scheme = url.starts_with("http://") || url.starts_with("https://");
  if (!known_scheme || !HostPort::parse(url.substr(url.find("//") + 2))) {
    throw BadInput(fmt::format("'{}' is not an etcd URL; write it as http://HOST:PORT", url));
  }
  return url;
}

std::string read_login_request(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  const std::size_t colon = line.find(':');
  if (colon == std::string::npos) throw BadInput(path + ": a login for etcd is one line, USER:PASSWORD");
  const nlohmann::json request{{"name", line.substr(0, colon)}, {"password", line.substr(colon + 1)}};
  return request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void check_files(const EtcdAccess& access) {
  for (const std::string& path : {access.ca_file, access.cert_file, access.cert_key_file, access.login_file}) {
    if (!path.empty() && !std::ifstream(path)) throw BadInput(fmt::format("cannot read {}: {}", path, error_text()));
  }
  if (access.cert_file.empty() != access.cert_key_file.empty()) {
    throw BadInput("a certificate for etcd needs both --etcd-cert and --etcd-cert-key");
  }
  for (const std::string& url : access.urls) {
    if (!url.starts_with("https://") && !(access.ca_file + access.cert_file).empty()) {
      throw BadInput(fmt::format("certificates were given, but {} would not use them; write it as https://", url));
    }
  }
  if (!access.cert_file.empty() &&
      !httplib::Client(access.urls[0], access.cert_file, access.cert_key_file).is_valid()) {
    throw BadInput(
        fmt::format("{} and {} are not a PEM certificate and its key", access.cert_file, access.cert_key_file));
  }
}

// The address of a Unix socket has room for 107 bytes, so the socket is reached through its open `folder`.
std::string address_of(const std::string& url, Fd& folder) {
  const auto socket = socket_in(url);
  if (!socket) return url;
  folder = Fd(open(socket->parent_path().c_str(), O_PATH | O_CLOEXEC));
  return fmt::format("/proc/self/fd/{}/{}", folder.get(), socket->filename().string());
}

// Why a request never left, if it did not.
const char* why_unsent(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout: return "cannot connect";
    case httplib::Error::SSLConnection: return "the TLS handshake failed";
    case httplib::Error::SSLLoadingCerts:
    case httplib::Error::SSLServerVerification: return "its certificate is not trusted for that name; see --etcd-ca";
    default: return nullptr;
  }
}

std::string printable(std::string text) {
  text.resize(std::min<std::size_t>(text.size(), 200));
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~'; }, ' ');
  return text;
}

}  // namespace

// One connection, kept alive.
struct EtcdGateway::Session {
  Session(const EtcdAccess& access, std::size_t member)
      : client(address_of(access.urls[member], folder), access.cert_file, access.cert_key_file), member(member) {
    if (socket_in(access.urls[member])) {
      client.set_address_family(AF_UNIX);
      client.set_default_headers({{"Host", "localhost"}});
    }
    if (!access.ca_file.empty()) client.set_ca_cert_path(access.ca_file);
  }

  Fd folder;  // Of a Unix socket.
  httplib::Client client;
  std::size_t member;
  bool busy = false;
  Fd socket;  // A duplicate, for cancel(). The client's own stop() would wait for a connect to time out.
};

EtcdGateway::EtcdGateway(EtcdAccess access) : access_(std::move(access)) {
  if (access_.urls.empty()) throw BadInput("no etcd URL was given");
  for (std::string& url : access_.urls) url = checked_url(url);
  check_files(access_);
  last_error_ = fmt::format("etcd at {}: no answer", access_.urls[0]);  // For as long as the first call takes.
  if (!access_.login_file.empty()) login_request_ = read_login_request(access_.login_file);
}

// TLS says goodbye on sockets that may be shut, so it is done on a thread that blocks SIGPIPE.
EtcdGateway::~EtcdGateway() {
  try {
    start_thread("etcd", [this] { sessions_.clear(); });
  } catch (const std::system_error&) {  // The process may have no more threads.
    sessions_.clear();
  }
}

EtcdGateway::Reply EtcdGateway::post(const std::string& path, const std::string& body, Deadline deadline) {
  return call(path, body, deadline, false);
}

EtcdGateway::Reply EtcdGateway::ask(const std::string& path, const std::string& body, Deadline deadline) {
  return call(path, body, deadline, true);
}

EtcdGateway::Reply EtcdGateway::call(const std::string& path, const std::string& body, Deadline deadline,
                                     bool may_be_refused) {
  if (!access_.locked_folder.empty() && !Folder::is_locked(access_.locked_folder)) return {};
  if (login_request_.empty()) return exchange(path, body, {}, deadline, may_be_refused);
  std::optional<std::string> used;
  for (int tries = 0; tries < 2; ++tries) {
    used = token(used, deadline);
    if (!used) break;
    Reply reply = exchange(path, body, *used, deadline, may_be_refused);
    if (reply.body) token_worked_at_ = std::chrono::steady_clock::now();
    if (!reply.needs_login) return reply;
  }
  return {};
}

// Logs in again if the present token is the one that was `refused`. Nothing if that fails. It is empty if etcd has no
// logins, as when it has lost them with its data.
std::optional<std::string> EtcdGateway::token(const std::optional<std::string>& refused, Deadline deadline) {
  const std::lock_guard lock(login_mutex_);
  // An etcd that has gone back does not refuse a token from its future, but waits in silence for that to come.
  constexpr Duration kTokenPatience = 3s;
  const Deadline now = std::chrono::steady_clock::now();
  const bool is_in_doubt = token_used_at_ - token_worked_at_.load() > kTokenPatience;
  token_used_at_ = now;
  if (token_ && token_ != refused && !is_in_doubt) return token_;
  // A login costs etcd as much as a thousand reads, and it finishes one whose caller has gone. So only a member that
  // has time to say its version is asked, and it is then waited for, also beyond the deadline of this call.
  if (!exchange(kVersionPath, {}, {}, deadline).body) return std::nullopt;
  const Reply answer = exchange(kLoginPath, login_request_, {}, now + kLoginPatience);
  token_worked_at_ = token_used_at_ = std::chrono::steady_clock::now();
  if (answer.has_no_logins) {
    if (token_ != "")
      spdlog::warn("etcd has no logins, so whoever can reach it may write; if it is new, make them again");
    return token_ = "";
  }
  const auto reply = nlohmann::json::parse(answer.body.value_or(""), nullptr, false);
  const bool has_token = reply.contains("token") && reply["token"].is_string();
  return token_ = has_token ? std::optional(reply["token"].get<std::string>()) : std::nullopt;
}

EtcdGateway::Reply EtcdGateway::exchange(const std::string& path, const std::string& body, const std::string& token,
                                         Deadline deadline, bool may_be_refused) {
  Duration patience = deadline - std::chrono::steady_clock::now();
  if (access_.urls.size() > 1 && path != kLoginPath) patience = std::min(patience, kPatienceWithOneOfMany);
  Session* session = patience > 1ms ? borrow() : nullptr;
  if (session == nullptr) return {};
  // For each of a name's addresses. It allows for one lost packet.
  session->client.set_connection_timeout(std::min<Duration>(patience, 1200ms));
  session->client.set_read_timeout(patience);
  session->client.set_write_timeout(patience);

  std::string answer;
  httplib::Request request;
  request.method = path == kVersionPath ? "GET" : "POST";
  request.path = path;
  request.body = body;
  if (!token.empty()) request.set_header("Authorization", token);
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    answer.append(data, size);
    return answer.size() <= kMaxReplyBytes && std::chrono::steady_clock::now() < deadline;
  };
  httplib::Response response;
  auto error = httplib::Error::Unknown;
  bool answered = false;
  try {
    answered = session->client.send(request, response, error);
  } catch (const std::exception&) {  // The library throws on some malformed headers.
    error = httplib::Error::Read;
  }
  if (answered && response.status == 200) return give_back(session, {}), Reply{std::move(answer), true};

  // Not `answered`: etcd ends its errors with a trailer, at which the library gives up.
  const bool refused = response.status > 200;
  // Under TLS 1.3, a member that wants a certificate hangs up only after the handshake.
  const bool anonymous = access_.urls[session->member].starts_with("https://") && access_.cert_file.empty();
  const char* silence = anonymous ? "no answer; it may want --etcd-cert" : "no answer";
  if (response.status == 404) answer = "is it etcd, with enable-grpc-gateway: true? A config file leaves that off";
  const char* unsent = why_unsent(error);
  if (may_be_refused && refused && response.status < 500) {
    discard(session);
  } else {
    give_back(session, refused             ? fmt::format("status {}: {}", response.status, printable(answer))
                       : unsent != nullptr ? unsent
                                           : silence);
  }
  // A token lapses when it is idle, when etcd restarts, and when its users or roles change.
  const bool lapsed = response.status == 401 || (refused && answer.find("auth store is old") != std::string::npos);
  const auto says = [&](const char* words) { return refused && answer.find(words) != std::string::npos; };
  const bool has_no_logins = says("authentication is not enabled");
  const bool has_logins_now = token.empty() && (says("user name is empty") || says("permission denied"));
  return {.maybe_heard = unsent == nullptr,
          .needs_login = lapsed || has_no_logins || has_logins_now,
          .has_no_logins = has_no_logins,
          .status = response.status};
}

void EtcdGateway::reject(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  blame(current_, reason);
}

void EtcdGateway::cancel() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  for (const Session& session : sessions_) shutdown(session.socket.get(), SHUT_RDWR);
}

std::string EtcdGateway::last_error() const {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

EtcdGateway::Session* EtcdGateway::borrow() {
  const std::lock_guard lock(mutex_);
  if (cancelled_) return nullptr;
  const auto idle = std::ranges::find_if(sessions_, [&](const Session& s) { return !s.busy && s.member == current_; });
  Session& session = idle != sessions_.end() ? *idle : sessions_.emplace_back(access_, current_);
  session.busy = true;
  session.client.set_keep_alive(true);
  session.client.set_tcp_nodelay(true);
  session.client.set_decompress(false);
  session.client.set_socket_options([this, &session](int socket) {
    const std::lock_guard lock(mutex_);
    session.socket = Fd(fcntl(socket, F_DUPFD_CLOEXEC, 0));
    if (cancelled_) shutdown(socket, SHUT_RDWR);
  });
  return &session;
}

void EtcdGateway::discard(Session* session) {
  std::list<Session> spent;
  const std::lock_guard lock(mutex_);
  const auto is_it = [&](const Session& each) { return &each == session; };
  spent.splice(spent.end(), sessions_, std::ranges::find_if(sessions_, is_it));
}

void EtcdGateway::give_back(Session* session, const std::string& error) {
  std::list<Session> spent;  // Destroyed after the lock is released, since a client has locks of its own.
  const std::lock_guard lock(mutex_);
  session->busy = false;
  if (error.empty()) return;
  blame(session->member, error);
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto other = next++;
    if (!other->busy && other->member == session->member) spent.splice(spent.end(), sessions_, other);
  }
}

void EtcdGateway::blame(std::size_t member, const std::string& error) {
  last_error_ = fmt::format("etcd at {}: {}", access_.urls[member], error);
  if (member == current_)
    current_ = (current_ + 1) % access_.urls.size();  // Many calls may fail on one member together.
}

}  // namespace tidelock
