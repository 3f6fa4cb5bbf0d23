// Runs job code in sandboxed processes: a fresh driver for each job, and long-lived workers for
// pieces. Nothing is started until the first job needs it, or `expects_jobs` says so.
// The program's main() must begin with
// run_zygote_if_asked (zygote.h). For the node's thread only, except as Executor says.
#pragma once

#include <memory>

#include "io/env.h"
#include "jobs/executor.h"
#include "worker/settings.h"

namespace chunkwise {

// Whether a user may still read a table. An idle worker is ended once its last user may not.
using MayRead = std::function<bool(const std::string& user, TableId table)>;

std::unique_ptr<Executor> make_process_executor(Env& env, WorkerSettings settings, MayRead may_read,
                                                std::filesystem::path folder = {},
                                                std::function<Task<bool>()> expects_jobs = {});

}  // namespace chunkwise
