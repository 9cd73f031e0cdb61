#pragma once

#include <optional>
#include <span>

#include "base/frame.h"
#include "base/site_set.h"
#include "base/stream_name.h"

namespace zephyr {

/// What the directory needs from the rest of its node. No function calls back into the directory.
class DirectoryHost {
 public:
  virtual ~DirectoryHost() = default;

  /// The highest record that a local registrar holds of the broadcast of `name`.
  [[nodiscard]] virtual std::optional<StreamRecord> find_registrar_record(
      const StreamName& name) const = 0;

  /// At a node with viewers.
  virtual void set_receiving(const StreamName& name, bool is_receiving, TimePoint now) = 0;
  virtual void handle_stream_record(const StreamName& name, const StreamRecord& record) = 0;
  /// Without a quorum of the stream's home cell, a session may have started that no record names.
  /// A stream has a quorum until the first call.
  virtual void handle_home_quorum_change(const StreamName& name, bool has_quorum) = 0;

  /// At the stream's owner in a site. From here on, names with the same id share the state.
  virtual void set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes) = 0;
  virtual bool try_add_graft(StreamId stream, SiteId site, TimePoint now) = 0;
  virtual void remove_graft(StreamId stream, SiteId site) = 0;
  /// Makes `holder`, a receiver in this site, send its group of pictures to `requester`.
  virtual void delegate_reference_request(StreamId stream, NodeId holder, NodeId requester,
                                          TimePoint now) = 0;

  /// At the ingest node, possibly before the publisher is accepted. `fetching_sites` have just been
  /// sent the group of pictures.
  virtual void set_destinations(StreamId stream, const SiteSet& sites, uint32_t audience,
                                const SiteSet& fetching_sites, TimePoint now) = 0;
  /// Returns false if `requester` is not sent the group of pictures.
  virtual bool try_send_reference_frames(StreamId stream, NodeId requester, TimePoint now) = 0;
  /// Returns false if the request must wait for link capacity.
  virtual bool try_request_publisher_keyframe(StreamId stream, TimePoint now) = 0;
};

}  // namespace zephyr
