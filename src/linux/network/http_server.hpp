// Answers GET requests, one for each connection. A connection costs a descriptor and no thread, and when there are too
// many the oldest makes way, so those who connect and say nothing cannot keep out those who ask at once.
#pragma once

#include <map>

#include "core/buffer.hpp"
#include "linux/os/event_loop.hpp"

namespace tidelock {

struct HttpRequest {
  std::string path;
  std::string query;  // What follows the question mark, undecoded.
  std::string host;   // Two headers, which may be empty.
  std::string origin;

  // A server on the loopback should refuse any other request. Otherwise any site could point its own name at
  // 127.0.0.1, and read everything through its visitor's browser.
  bool is_for_loopback() const;
};

struct HttpResponse {
  int code = 200;
  std::string type = "text/plain; charset=utf-8";
  Buffer body;          // Shared by all who get it, so that a slow reader holds no copy.
  std::string headers;  // Further lines, each with its CRLF.
};

class HttpServer {
 public:
  // May be called later, on the server's loop. It does nothing if the client has gone.
  using Reply = std::function<void(const HttpResponse&)>;
  using Handler = std::function<void(const HttpRequest&, Reply)>;

  HttpServer(EventLoop& loop, Fd listening, Handler handler);
  ~HttpServer();

 private:
  struct Client;
  using ClientId = std::uint64_t;

  void accept_some();
  void read(ClientId id);
  void reply(ClientId id, const HttpResponse& response);
  void write(ClientId id);

  EventLoop& loop_;
  Fd socket_;
  Watch watch_;
  Handler handler_;
  std::size_t max_clients_;
  std::map<ClientId, std::unique_ptr<Client>> clients_;  // Oldest first.
  ClientId next_id_ = 0;
  Lifetime life_;
};

}  // namespace tidelock
