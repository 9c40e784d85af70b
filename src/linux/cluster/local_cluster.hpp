// A whole cluster on this machine, on loopback: a private etcd, and an agent for each machine.
//
//     DIR/key   DIR/etcd.url   DIR/etcd/   DIR/sockets/   DIR/etcd.log   DIR/m0/   DIR/m0.log   ...
//
// etcd listens only on Unix sockets, which only this user can reach, and which a restart leaves where they were.
// Whatever dies is started again. Nothing is left when this object goes, or its process.
#pragma once

#include <list>
#include <set>

#include "linux/cluster/cluster_location.hpp"
#include "linux/disk/folder.hpp"
#include "linux/etcd/signed_store.hpp"
#include "linux/os/service.hpp"

namespace tidelock {

class LocalCluster {
 public:
  struct Options {
    std::filesystem::path dir;
    std::size_t machines = 3;
    std::vector<std::string> agent_command{self_exe(), "agent"};  // The agent's options are added to it.
    std::string http;              // Where the first agent serves its page. By default, a free loopback port.
    bool hold_agents = false;      // Until start_agents().
    std::set<std::size_t> others;  // The numbers of more machines to play.
    bool hold_trims = false;       // Until let_trim().
  };

  // The numbers of the machines that have a folder in `dir`. There may be gaps between them.
  static std::set<std::size_t> machines_in(const std::filesystem::path& dir);

  // Whether `dir` has nothing, or only what a first start makes before its agents.
  static bool is_unused(const std::filesystem::path& dir);

  // Starts etcd now, and the agents once it answers. Throws Failure.
  LocalCluster(EventLoop& loop, Options options);
  ~LocalCluster();
  void start_agents();
  void let_trim();

  const std::string& etcd_url() const { return etcd_url_; }
  // The same after its agent has been restarted.
  std::string page_url() const { return "http://" + options_.http; }
  ClusterAccess access() const { return {{etcd_url_}, key_}; }

  // etcd answers, and the agents have been started unless they are held.
  Task on_ready = [] {};
  // etcd or an agent keeps exiting at once.
  Service::OnTrouble on_trouble = [](const std::string& message) { throw Failure(message); };

 private:
  void start_etcd();
  void await_etcd(Time deadline);
  void try_etcd_again(Time deadline);
  void open_etcd();
  void start_agent(const std::string& name);
  void start_receivers(const std::string& name);
  void start_service(const std::string& name, ProcessOptions process, Task prepare = {});

  EventLoop& loop_;
  Options options_;
  Folder folder_;
  ClusterKey key_;
  std::filesystem::path sockets_;
  Fd page_port_;
  std::string etcd_url_;
  std::optional<SignedStore> probe_;
  std::list<Service> services_;
  std::map<std::string, Service> receivers_;
  std::optional<Ticker> receivers_starter_;
  Lifetime life_;
};

}  // namespace tidelock
