import { cloneTemplate, describeError, getElement, setText } from "../pages/dom";
import { type LiveStream, type StreamList, requestJson } from "./admin_client";
import { KeyedChildren } from "./keyed_children";

const ROW_COUNT = 100;

function describeList(list: StreamList): string {
  const count = `${list.stream_count} live`;
  const unreachable = [...list.unreachable_cells, ...list.unreachable_nodes].slice(0, 8).join(", ");
  return list.is_complete ? count : `${count}; some may be missing (unreachable: ${unreachable})`;
}

/** Lists the most watched streams of the whole network, with a button that stops each. */
export class LiveList {
  private readonly panel = getElement("#live", HTMLDetailsElement);
  private readonly body = getElement("#live tbody", HTMLElement);
  private readonly banSelect = getElement("#ban", HTMLSelectElement);
  private readonly rows: KeyedChildren<LiveStream, HTMLElement>;

  constructor(onSelect: (name: string) => void) {
    this.rows = new KeyedChildren(
      this.body,
      (stream) => stream.name,
      ({ name }) => {
        const row = cloneTemplate("#stream-row");
        row.dataset.stream = name;
        setText(".name", name, row);
        getElement(".name", HTMLElement, row).addEventListener("click", () => {
          onSelect(name);
        });
        getElement(".stop", HTMLElement, row).addEventListener("click", () => {
          void this.stopStream(name);
        });
        return row;
      },
    );
  }

  /** A list costs every node a reply, so a closed panel requests none. */
  async refreshStreams(): Promise<void> {
    if (!this.panel.open) {
      setText("#live-status", "");
      return;
    }
    try {
      const list = await requestJson<StreamList>(
        `/v1/streams?sort=viewer_count&limit=${ROW_COUNT}`,
      );
      setText("#live-status", describeList(list));
      this.drawStreams(list.streams);
    } catch (error) {
      setText("#live-status", `unknown: ${describeError(error)}`);
      this.drawStreams([]);
    }
  }

  private drawStreams(streams: LiveStream[]): void {
    this.rows.updateChildren(streams, (row, stream) => {
      setText("td:nth-child(2)", stream.ingest_site, row);
      setText("td:nth-child(3)", String(stream.viewer_count), row);
      setText("td:nth-child(4)", (stream.bitrate_bps / 1e6).toFixed(1), row);
    });
    // Rows that moved under the pointer would make a click choose another stream.
    if (!this.body.matches(":hover")) {
      this.rows.sortChildren();
    }
  }

  private async stopStream(name: string): Promise<void> {
    const banS = Number(this.banSelect.value);
    const ban = banS > 0 ? ` and ban it for ${this.banSelect.selectedOptions[0]?.text ?? ""}` : "";
    if (!confirm(`Stop ${name}${ban}?`)) {
      return;
    }
    try {
      await requestJson(`/v1/streams/${name}/stop`, "POST", { ban_s: banS });
      setText("#live-notice", `${name} is stopped${banS > 0 ? " and banned" : ""}.`);
    } catch (error) {
      setText("#live-notice", `The stop of ${name} has failed: ${describeError(error)}`);
    }
  }
}
