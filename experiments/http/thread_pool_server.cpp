// The design that lost: cpp-httplib's own server, which gives each connection a thread from a pool.
//   c++ -O2 thread_pool_server.cpp $(pkg-config --cflags --libs cpp-httplib) -o server
#include <httplib.h>

int main() {
  httplib::Server server;
  server.Get("/metrics", [](const httplib::Request&, httplib::Response& response) {
    response.set_content("tidelock_running 1\n", "text/plain");
  });
  std::cout << "http://127.0.0.1:" << server.bind_to_any_port("127.0.0.1") << std::endl;
  server.listen_after_bind();
}
