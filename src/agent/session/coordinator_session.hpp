// An agent's tie to the coordinator: sends reports, takes maps and directives, and takes over when there is none.
//
// While it hears the coordinator it leaves etcd alone, so etcd's load does not grow with the cluster. When it does not,
// it watches the coordinator's pulse in etcd, so that a machine that is merely cut off does not depose a healthy one.
#pragma once

#include "agent/session/map_follower.hpp"
#include "cluster/directive.hpp"
#include "cluster/report.hpp"
#include "cluster/store_bypass.hpp"
#include "core/fading_peak.hpp"

namespace tidelock {

class CoordinatorSession {
 public:
  CoordinatorSession(Loop& loop, Network& network, Store& store, MapFollower& follower, const Machine& self);

  void report_now();
  void send_offer(const PlanOffer& offer);
  void on_new_map();
  // The coordinator that this agent has tried to replace because of its silence.
  Incarnation deposed() const { return deposed_; }
  // Its coordinator has been silent for longer than a failover takes, though etcd has answered meanwhile.
  bool is_orphaned() const;
  // It hears a coordinator, which says that etcd does not answer.
  bool coordinator_lacks_store() const { return !coordinator_has_store_ && loop_.now() - heard_at_ < 5s + grace(); }
  // Some other agent to ask etcd through. None while this one's etcd may be a copy.
  std::optional<StoreBypass::Way> draw_bypass() const;

  std::function<std::optional<Report>()> make_report;  // Nothing, to be taken for down.
  std::function<void(const Directive&)> on_directive;

 private:
  void tick();
  void poll_if_out_of_touch();
  void connect();
  void report(bool urgent);
  void receive(const Message& message);
  void update_map(const MapUpdate& update, const Buffer& patch);
  Duration grace() const;
  Duration turn() const;
  Duration rest_after(Duration poll) const;
  void poll_map();
  Duration patience() const;
  Time silent_since(const Buffer& pulse) const;
  bool is_outsider() const;
  void poll_pulse();
  void ask_for_pulse();
  void connect_afresh();
  void take_over();

  Loop& loop_;
  Network& network_;
  Store& store_;
  MapFollower& follower_;
  const Machine& self_;
  ConnectionPtr connection_;
  std::string close_reason_;
  Incarnation followed_ = 0;
  std::uint64_t term_ = 0;
  Incarnation deposed_ = 0;
  // It has seen its etcd written to. Until then that may be a copy, which names the original's coordinator.
  bool is_store_live_ = false;
  bool has_asked_for_pulse_ = false;  // On this connection.
  bool report_due_ = false;
  bool polling_ = false;
  bool coordinator_has_store_ = true;
  bool hung_up_ = false;
  bool is_refused_ = false;        // For its cipher, since it last heard a coordinator.
  std::optional<TrunkLag> trunk_;  // To the coordinator's machine.
  Duration tolerance_ = kNever;
  bool holds_up_a_graph_ = false;  // The coordinator's machine runs some of its nodes, and others the rest.
  Duration hidden_{};              // The patience that deep links allow with the coordinator's machine.
  bool store_was_silent_ = false;
  FadingPeak stall_s_{2s};
  Time ticked_at_;
  Time dialled_at_{};
  Time heard_at_;
  Time polled_at_{};
  Time store_stalled_at_ = -kNever;
  Time poll_at_{};
  Time rest_until_{};
  Time reports_rest_until_ = -kNever;
  std::optional<std::pair<Revision, Time>> pulse_;  // The last seen, and since when.
  Ticker ticker_;
  std::optional<Duration> clock_lead_;  // Of the coordinator's over this machine's, less a directive's time on its way.
  Lifetime quick_poll_;
  Lifetime life_;
};

}  // namespace tidelock
