#include "io/rpc/event_loop.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <future>
#include <optional>

#include "io/rpc/descriptor.h"
#include "support/wait_until.h"

namespace kestrel::rpc {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(EventLoopTest, DeferredTaskFollowsPostedTasksOfItsIteration) {
  std::vector<std::string> calls;
  std::promise<void> finished;
  EventLoop loop;
  loop.post_after(0ms, [&] {
    loop.defer([&] {
      calls.emplace_back("deferred");
      finished.set_value();
    });
    loop.post_task([&] { calls.emplace_back("posted"); });
  });
  finished.get_future().wait();
  EXPECT_THAT(calls, ElementsAre("posted", "deferred"));
}

TEST(EventLoopTest, TimersFireInOrderUnlessReplacedOrCancelled) {
  std::vector<int> calls;
  std::promise<void> finished;
  EventLoop loop;
  std::array<Timer, 4> timers = {Timer(loop), Timer(loop), Timer(loop), Timer(loop)};
  const Deadline start = Clock::now();
  loop.post_task([&] {
    const Deadline now = Clock::now();
    timers[0].schedule(now + 1ms, [&] { calls.push_back(0); });
    timers[0].schedule(now + 9ms, [&] { finished.set_value(); });
    timers[1].schedule(now + 3ms, [&] { calls.push_back(1); });
    timers[2].schedule(now + 2ms, [&] {
      calls.push_back(2);
      timers[3].cancel();
    });
    timers[3].schedule(now + 2ms, [&] { calls.push_back(3); });
  });
  finished.get_future().wait();
  loop.stop();
  EXPECT_GE(Clock::now() - start, 9ms);
  EXPECT_THAT(calls, ElementsAre(2, 1));
}

TEST(EventLoopTest, TimerThatIsAlwaysDueStarvesNothing) {
  std::atomic<bool> has_fired = false;
  EventLoop loop;
  Timer timer(loop);
  const EventLoop::Task reschedule = [&] { timer.schedule(Deadline::min(), reschedule); };
  loop.post_task(reschedule);
  loop.post_after(1ms, [&] { has_fired = true; });
  EXPECT_TRUE(wait_until([&] { return has_fired.load(); }));
  loop.stop();
}

TEST(EventLoopTest, DestroyedWatchMissesTheEventsOfTheSameIteration) {
  const std::array descriptors = {Descriptor(::eventfd(1, 0)), Descriptor(::eventfd(1, 0))};
  std::atomic<int> call_count = 0;
  EventLoop loop;
  std::array<std::optional<Watch>, 2> watches;
  loop.post_task([&] {
    for (std::size_t index = 0; index < watches.size(); ++index) {
      watches[index].emplace(loop, descriptors[index].get_value(), EPOLLIN, [&](std::uint32_t) {
        for (auto& watch : watches) watch.reset();
        ++call_count;
      });
    }
  });
  EXPECT_TRUE(wait_until([&] { return call_count > 0; }));
  loop.run_and_wait([&] { EXPECT_EQ(call_count, 1); });
  loop.stop();
}

TEST(EventLoopTest, BatchIntervalSpacesTheEventsOfADescriptor) {
  const Descriptor descriptor(::eventfd(1, 0));
  std::atomic<int> call_count = 0;
  EventLoop loop;
  std::optional<Watch> watch;
  const Clock::time_point start = Clock::now();
  loop.post_task([&] {
    loop.set_batch_interval(5ms);
    watch.emplace(loop, descriptor.get_value(), EPOLLIN, [&](std::uint32_t) { ++call_count; });
  });
  EXPECT_TRUE(wait_until([&] { return call_count >= 5; }));
  loop.stop();
  EXPECT_GE(Clock::now() - start, (call_count - 1) * 4ms);
}

}  // namespace
}  // namespace kestrel::rpc
