#include "session/generation_floor.h"

namespace zephyr {
namespace {

constexpr Duration floor_retry_delay = 1s;

}  // namespace

GenerationFloor::GenerationFloor(SessionContext& context, KeyValueStore& store)
    : context_(context), store_(store) {
  store.scan_prefix(generation_floor_key, [this](std::string_view, ByteSpan value) {
    if (const auto state = parse_message<session_proto::FloorState>(value)) {
      context_.generation_floor = state->floor();
      context_.deleted_generation = stored_deleted_generation_ = state->deleted_generation();
      for (const session_proto::FloorState::VoidGeneration& cell : state->void_generations()) {
        context_.void_generations[cell.region()] = cell.generation();
      }
    }
  });
}

uint64_t GenerationFloor::get_highest_generation() const {
  return std::max({context_.generation_floor, context_.highest_generation,
                   context_.listener.get_highest_recorded_generation()});
}

void GenerationFloor::raise_floor(uint64_t floor, uint64_t deleted_generation) {
  if (floor > context_.generation_floor || deleted_generation > context_.deleted_generation) {
    context_.generation_floor = std::max({context_.generation_floor, floor, deleted_generation});
    context_.deleted_generation = std::max(context_.deleted_generation, deleted_generation);
    save_state();
  }
}

void GenerationFloor::raise_void_generation(const std::string& region, uint64_t generation) {
  if (generation > context_.get_void_generation(region)) {
    context_.void_generations[region] = generation;
    context_.generation_floor = std::max(context_.generation_floor, generation);
    save_state();
  }
}

bool GenerationFloor::try_store_deleted_generation(uint64_t generation) {
  raise_floor(generation, generation);
  return generation <= stored_deleted_generation_;
}

void GenerationFloor::advance_time(TimePoint now) {
  if (retry_time_ <= now) {
    save_state();
  }
}

void GenerationFloor::save_state() {
  retry_time_ = never;
  session_proto::FloorState state;
  state.set_floor(context_.generation_floor);
  state.set_deleted_generation(context_.deleted_generation);
  for (const auto& [region, generation] : context_.void_generations) {
    session_proto::FloorState::VoidGeneration& cell = *state.add_void_generations();
    cell.set_region(region);
    cell.set_generation(generation);
  }
  store_.commit_writes({{std::string(generation_floor_key), serialize_message(state)}},
                       [this, count = ++change_count_, generation = context_.deleted_generation](
                           const Result<void>& result, TimePoint now) {
                         if (result) {
                           stored_change_count_ = count;
                           stored_deleted_generation_ = generation;
                         } else {
                           retry_time_ = now + floor_retry_delay;
                         }
                       });
}

}  // namespace zephyr
