// Runs job code in sandboxed processes: a fresh driver for each job, and long-lived workers for
// pieces. Nothing is started until the first job needs it. The program's main() must begin with
// run_zygote_if_asked (zygote.h). For the node's thread only, except as Executor says.
#pragma once

#include <memory>

#include "io/env.h"
#include "jobs/executor.h"
#include "worker/settings.h"

namespace chunkwise {

std::unique_ptr<Executor> make_process_executor(Env& env, WorkerSettings settings,
                                                std::filesystem::path folder = {});

}  // namespace chunkwise
