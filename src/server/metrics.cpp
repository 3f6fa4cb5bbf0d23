#include "server/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/probe.h"

namespace chunkwise {
namespace {

using prometheus::MetricType;

const prometheus::Histogram::BucketBoundaries& seconds_buckets() {
  static const prometheus::Histogram::BucketBoundaries buckets = {
      0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 120, 600};
  return buckets;
}

prometheus::MetricFamily family_of(const Vital& vital) {
  const bool counts = vital.name.ends_with("_total");
  const auto value = vital.value.get<double>();
  return {.name = "chunkwise_" + vital.name,
          .help = vital.help,
          .type = counts ? MetricType::Counter : MetricType::Gauge,
          .metric = {{.counter = {value}, .gauge = {value}}}};
}

prometheus::MetricFamily probe_family() {
  prometheus::MetricFamily family{"chunkwise_events_total", "Rare paths taken, such as retries.",
                                  MetricType::Counter};
  for (const auto& [name, count] : probe_counts()) {
    family.metric.push_back({.label = {{"event", name}}, .counter = {static_cast<double>(count)}});
  }
  return family;
}

}  // namespace

struct Metrics::Families {
  using Counters = prometheus::Family<prometheus::Counter>;
  using Histograms = prometheus::Family<prometheus::Histogram>;

  Counters& counters(const std::string& name, const std::string& help) {
    return prometheus::BuildCounter().Name("chunkwise_" + name).Help(help).Register(registry);
  }
  Histograms& histograms(const std::string& name, const std::string& help) {
    return prometheus::BuildHistogram().Name("chunkwise_" + name).Help(help).Register(registry);
  }

  prometheus::Registry registry;
  Counters& requests = counters("requests_total", "Answered requests.");
  Histograms& request_seconds = histograms("request_seconds", "Time to answer a request.");
  Counters& jobs = counters("jobs_total", "Jobs that this node drove to their end.");
  Counters& passes = counters("passes_total", "Passes of the jobs that this node drove.");
  prometheus::Histogram& job_seconds =
      histograms("job_seconds", "Times of the jobs that this node drove.")
          .Add({}, seconds_buckets());
  prometheus::Counter& records_read =
      counters("records_read_total", "Records that this node's jobs read.").Add({});
};

Metrics::Metrics(Env& env, Usage& usage)
    : env_(env), families_(std::make_unique<Families>()), usage_(usage) {}

Metrics::~Metrics() = default;

void Metrics::count_request(std::string_view route, unsigned status, Duration taken) {
  const std::string name(route);
  families_->requests.Add({{"route", name}, {"status", fmt::to_string(status)}}).Increment();
  families_->request_seconds.Add({{"route", name}}, seconds_buckets()).Observe(to_seconds(taken));
}

void Metrics::count_job(const JobSummary& job, const JobReport& report) {
  families_->jobs.Add({{"state", std::string(name_of(job.state))}}).Increment();
  families_->job_seconds.Observe(job.seconds);
  uint64_t records = report.sampled_costs.records;
  // The receipt is the word of a sandboxed process, which must not choose labels.
  for (const PassReceipt& pass : report.outcome.passes) {
    const bool split = pass.mode == "parallel" || pass.mode == "partly";
    families_->passes
        .Add({{"mode", split ? pass.mode : "sequential"},
              {"engine", pass.engine == "native" ? "native" : "python"}})
        .Increment();
    families_->records_read.Increment(static_cast<double>(pass.records));
    records += pass.records;
  }
  usage_.add(
      env_.now(), job.user,
      {.jobs = 1, .job_seconds = job.seconds - report.queue_seconds, .records_read = records});
}

void Metrics::count_written(const std::string& user, uint64_t records) {
  records_written_ += records;
  usage_.add(env_.now(), user, {.records_written = records});
}

std::string Metrics::render_alerts(const std::vector<Vital>& vitals) {
  std::vector<prometheus::MetricFamily> families;
  for (const char* name : {"joined", "log_leader", "nodes", "nodes_down", "ranges_without_majority",
                           "ranges_lost", "disk_failing", "disks_failing"}) {
    const auto vital = std::ranges::find(vitals, name, &Vital::name);
    CW_CHECK(vital != vitals.end());
    families.push_back(family_of(*vital));
  }
  return prometheus::TextSerializer().Serialize(families);
}

std::string Metrics::render(const std::vector<Vital>& vitals) const {
  std::vector<prometheus::MetricFamily> families = families_->registry.Collect();
  for (const Vital& vital : vitals) {
    families.push_back(family_of(vital));
  }
  families.push_back(probe_family());
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace chunkwise
