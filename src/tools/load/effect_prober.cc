#include "tools/load/effect_prober.h"

#include <algorithm>

#include "tools/load/api_requests.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {
namespace {

constexpr PoolSize kProbePoolSize{4, 64};
constexpr auto kProbeInterval = std::chrono::milliseconds(200);
// The interval grows to a tenth of the probe's age.
constexpr Clock::duration kMinPollingInterval = std::chrono::milliseconds(4);
constexpr auto kProbeReplyTimeout = std::chrono::seconds(1);
// A probe that lasts this long is recorded with this latency.
constexpr auto kProbeTimeout = std::chrono::seconds(10);

}  // namespace

EffectProber::EffectProber(BenchContext& context, rpc::EventLoop& loop)
    : context_(context), loop_(loop), client_(loop, context.access, kProbePoolSize) {}

void EffectProber::probe_upload(ImageId image_id, BuyerId buyer_id, LogPosition position) {
  const ImageState state = context_.model.get_image_state(image_id, buyer_id, position);
  if (state.visibility != Visibility::kVisible) return;
  start_probe({.search = {.vector = context_.model.get_corpus().embed_image(image_id),
                          .buyer_id = buyer_id},
               .image_id = image_id,
               .position = position,
               .is_upload = true});
}

void EffectProber::probe_removal(const RemovalTarget& target, LogPosition position) {
  start_probe({.search = target.search,
               .image_id = target.image_id,
               .position = position,
               .is_upload = false});
}

void EffectProber::fill_report(pb::WriteReport& report) const {
  *report.mutable_upload_to_searchable() = uploads_.latencies.make_report();
  *report.mutable_removal() = removals_.latencies.make_report();
}

void EffectProber::start_probe(const Probe& probe) {
  Series& series = get_series(probe);
  if (probe.acknowledged_at < series.next_probe_time) return;
  series.next_probe_time = probe.acknowledged_at + kProbeInterval;
  ++pending_count_;
  send_search(probe);
}

void EffectProber::send_search(Probe probe) {
  probe.search.scheduled_time = Clock::now();
  const auto continue_probe = [this, probe](const Result<HttpReply>& reply) {
    if (handle_reply(probe, reply)) {
      --pending_count_;
      return;
    }
    loop_.post_after(std::max(kMinPollingInterval, (Clock::now() - probe.acknowledged_at) / 10),
                     [this, probe] { send_search(probe); });
  };
  client_.send_request(make_search_request(probe.search), make_deadline(kProbeReplyTimeout),
                       continue_probe);
}

bool EffectProber::handle_reply(const Probe& probe, const Result<HttpReply>& reply) {
  const Clock::duration latency = Clock::now() - probe.acknowledged_at;
  const std::optional<AnsweredSearch> answered =
      reply.ok() && reply->status_code == 200
          ? context_.checker.check_reply(probe.search, reply->body)
          : std::nullopt;
  bool shows_effect = false;
  if (answered && answered->answer.as_of_position >= probe.position) {
    const Answer& answer = answered->answer;
    const ImageState state = context_.model.get_image_state(probe.image_id, probe.search.buyer_id,
                                                            answer.as_of_position);
    const bool is_expected =
        state.visibility == Visibility::kVisible && state.position > answered->get_after_position();
    if (is_expected != probe.is_upload) return true;  // A later write or a handoff reversed it.
    const bool is_found = std::ranges::count(answer.hits, probe.image_id, &AnswerHit::image_id) > 0;
    shows_effect = is_found == is_expected;
  }
  if (!shows_effect && latency < kProbeTimeout) return false;
  get_series(probe).latencies.add_latency(latency);
  return true;
}

}  // namespace kestrel::load
