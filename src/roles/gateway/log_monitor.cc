#include "roles/gateway/log_monitor.h"

#include "base/sleep.h"

namespace kestrel::gateway {
namespace {

constexpr std::chrono::seconds kSurveyInterval{1};

}  // namespace

LogMonitor::LogMonitor(log_client::LogClient& log, const config::ClusterConfig& config,
                       const ClusterState& cluster)
    : thread_([&, this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(stop_token, kSurveyInterval)) {
          summary::LogSurvey survey;
          if (!cluster.is_ready()) survey = summary::survey_log(log, config);
          const std::lock_guard lock(mutex_);
          survey_ = std::move(survey);
        }
      }) {}

summary::LogSurvey LogMonitor::get_survey() const {
  const std::lock_guard lock(mutex_);
  return survey_;
}

}  // namespace kestrel::gateway
