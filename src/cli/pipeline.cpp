#include <functional>

#include "access/admin_client.h"
#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_init.h"
#include "pipeline/pipeline_config.h"

namespace eagerpipe {
namespace {

struct PipelineOptions {
  std::filesystem::path cluster;
  std::filesystem::path path;
};

void apply_pipeline(const PipelineOptions& options) {
  const PipelineSpec pipeline = read_pipeline_config(options.path);
  // Only the stage nodes create a plugin's stage, which may crash or need files of their machines.
  PipelineSpec built_in_pipeline = pipeline;
  std::erase_if(built_in_pipeline.stages, std::mem_fn(&StageSpec::is_plugin));
  check_pipeline(built_in_pipeline);
  nlohmann::json stages;
  for (const StageSpec& stage : pipeline.stages) {
    stages.push_back({{"role", stage.role}, {"type", stage.type}, {"settings_json", stage.settings_json}});
  }
  const nlohmann::json answer =
      AdminClient(load_client_config(options.cluster))
          .call_controller("apply_pipeline", {{"stages", stages}, {"call_timeout_s", pipeline.call_timeout_s}},
                           kPipelineAnswerTimeout);
  print_diagnostic("pipeline version {} is current; each stream changes to it at its next checkpoint\n",
                   answer["pipeline_version"].get<uint32_t>());
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<PipelineOptions>();
  CLI::App* const apply =
      app.add_subcommand("pipeline", "Change the pipeline")
          ->require_subcommand(1)
          ->add_subcommand("apply", "Change the stages' settings, rules, model or plugins under load");
  add_cluster_option(*apply, options->cluster);
  apply->add_option("FILE", options->path, "TOML file with [[pipeline.stages]] tables")->required();
  apply->footer("Example: eagerpipe pipeline apply --cluster /tmp/demo pipeline.toml");
  apply->callback([options] { apply_pipeline(*options); });
});

}  // namespace
}  // namespace eagerpipe
