#include "cli/commands.h"
#include "pipeline/stage_registry.h"
#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

// Nodes start this command themselves; the empty group hides it from --help.
const CommandRegistration kRegistration([](CLI::App& app) {
  app.add_subcommand(kSandboxCommand)->group("")->callback([] { serve_sandbox(create_stage); });
});

}  // namespace
}  // namespace eagerpipe
