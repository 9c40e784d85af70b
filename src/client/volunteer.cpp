#include "client/volunteer.hpp"

#include <fmt/format.h>

#include "client/feed_client.hpp"

namespace tidelock {
namespace {
constexpr Duration kCheckPeriod = 25ms;
constexpr Duration kOverdue = 750ms;  // A head pulls far more often than this.
constexpr Duration kLongestFailover = 3s;
constexpr Duration kPatience = 5s;
}  // namespace

Volunteer::Volunteer(ClusterView& view, LogId feed, VolunteerId id, bool is_live, Answer answer)
    : view_(view),
      feed_(feed),
      volunteering_{.run = view.plan().run, .feed = feed, .id = id, .is_live = is_live, .sender = view.sender_of(feed)},
      answer_(std::move(answer)),
      heard_at_(view.loop().now()),
      pulled_at_(heard_at_),
      ticker_(view.loop(), kCheckPeriod, [this] { keep_connected(); }) {
  view.note_writer(feed);
  keep_connected();
}

void Volunteer::keep_connected() {
  view_.check_run_exists();
  const Plan& plan = view_.plan();
  const Tail& tail = layout().tail;
  const Time now = view_.loop().now();
  const Duration unheard_for = now - pulled_at_;
  if (!connection_ || unheard_for > kOverdue || epoch_ > tail.epoch) view_.hurry();
  if ((!connection_ || unheard_for > kOverdue) && unheard_for < kLongestFailover) view_.rush();
  if (is_known() && epoch_ <= tail.epoch) view_.access().note_told(feed_, acked_);
  if (tail.state == TailState::idle) return connection_.reset();

  const Machine& head = plan.machines[tail.head()];
  const bool is_new_head = std::exchange(dialled_, head.incarnation) != head.incarnation;
  if (is_new_head) heard_at_ = pulled_at_ = now;
  if (is_new_head || now - heard_at_ > kPatience) connection_.reset();
  const std::string& beside = volunteering_.sender.machine;
  if (connection_ || (!beside.empty() && beside != head.name)) return;

  // A head that stays silent and is not replaced may be cut off from this host alone. It tries both ways in turn.
  const std::vector<Member>& members = tail.ensemble.members;
  is_on_detour_ = !is_on_detour_ && beside.empty() && members.size() > 1 && now - pulled_at_ > kPatience;
  const Machine& way = is_on_detour_ ? plan.machines[members[1 + detours_++ % (members.size() - 1)].machine] : head;
  // In a copy of a cluster, the address of a machine that is down leads to the original's.
  if (!way.up || !head.up) return;
  heard_at_ = now - pulled_at_ > kPatience ? now : pulled_at_;  // Dialling again does not put off the detour.
  answering_.renew();
  is_answering_ = false;
  connection_ = view_.network().dial_wide(way.address, Lane::log);
  connection_->on_message = [this](const Message& message) { receive(message); };
  connection_->on_progress = [this] { heard_at_ = pulled_at_ = view_.loop().now(); };
  connection_->on_close = [this](const std::string&) { connection_.reset(); };
  if (is_on_detour_) send(*connection_, Detour{plan.run, feed_, way.incarnation});
  volunteering_.to = head.incarnation;
  send(*connection_, volunteering_);
}

void Volunteer::receive(const Message& message) {
  if (message.type == Refused::kType) throw BadInput(explain(expect<Refused>(message)));
  const auto pull = expect<Pull>(message);
  check_pull(pull, view_.plan());
  well_formed(pull.feed == feed_ && !std::exchange(is_answering_, true), "a pull out of turn");
  heard_at_ = pulled_at_ = view_.loop().now();
  if (pull.epoch >= epoch_) {
    // A live receiver goes on, and the head flags those rounds. A capture still has them.
    if (is_known() && pull.epoch > epoch_ && pull.committed < acked_ && !volunteering_.is_live) {
      throw BadInput(
          fmt::format("rounds {} to {} were acknowledged and have been lost with their disks; give the "
                      "capture again",
                      pull.committed, acked_ - 1));
    }
    epoch_ = pull.epoch;
    acked_ = pull.committed;
    notice_ = pull.notice;
    volunteering_.others = pull.volunteers;
  }
  answer_(pull, answering_.guard([this](const Pulled& pulled, const std::vector<SampleSpan>& samples) {
    is_answering_ = false;
    if (!connection_) return;
    const auto is_closed = [](const StreamNews& news) { return news.reception == Reception::closed; };
    has_taken_leave_ = std::exchange(has_said_closed_, std::ranges::all_of(pulled.streams, is_closed));
    send_pulled(*connection_, pulled, samples);
  }));
}

}  // namespace tidelock
