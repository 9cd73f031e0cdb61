import { ActivityTimer } from "../pages/activity_timer";
import { cloneTemplate, describeError, getElement, setText } from "../pages/dom";
import {
  ForbiddenError,
  type LiveStream,
  RefusalError,
  type StreamList,
  requestJson,
} from "./admin_client";
import { KeyedChildren, isTargeted } from "./keyed_children";

const ROW_COUNT = 100;
/** Without a newer reply, the page stops showing the last one after this time. */
const LIST_LIFETIME_MS = 3500;
const SUCCESS_NOTICE_LIFETIME_MS = 10_000;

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
  private readonly listReplies = new ActivityTimer(LIST_LIFETIME_MS, () => {
    if (!this.listReplies.isActive) {
      this.clearStreams("unknown: the node does not answer");
    }
  });

  /** `onForbidden` is called if the admin token does not permit a stop. */
  constructor(
    onSelect: (name: string) => void,
    private readonly onForbidden: () => void,
  ) {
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
      this.clearStreams("");
      return;
    }
    try {
      const list = await requestJson<StreamList>(
        `/v1/streams?sort=viewer_count&limit=${ROW_COUNT}`,
      );
      this.listReplies.recordActivity();
      setText("#live-status", describeList(list));
      this.drawStreams(list.streams);
    } catch (error) {
      this.clearStreams(`unknown: ${describeError(error)}`);
    }
  }

  private clearStreams(status: string): void {
    setText("#live-status", status);
    this.drawStreams([]);
  }

  /** A row that moved or vanished under the pointer would make a click choose another stream. */
  private drawStreams(streams: LiveStream[]): void {
    const drawRow = (row: HTMLElement, stream?: LiveStream): void => {
      setText("td:nth-child(2)", stream?.ingest_site ?? "not listed", row);
      setText("td:nth-child(3)", stream ? String(stream.viewer_count) : "–", row);
      setText("td:nth-child(4)", stream ? (stream.bitrate_bps / 1e6).toFixed(1) : "–", row);
      getElement(".stop", HTMLButtonElement, row).disabled = !stream;
    };
    if (isTargeted(this.body)) {
      this.rows.updateChildren(streams, drawRow, drawRow);
    } else {
      this.rows.updateChildren(streams, drawRow);
      this.rows.sortChildren();
    }
  }

  private async stopStream(name: string): Promise<void> {
    const banS = Number(this.banSelect.value);
    const ban = banS > 0 ? ` and ban it for ${this.banSelect.selectedOptions[0]?.text ?? ""}` : "";
    if (!confirm(`Stop ${name}${ban}?`)) {
      return;
    }
    // Each stream has its own line, so that the reply to another stop hides no failure.
    const notices = getElement("#live-notice", HTMLElement);
    notices.querySelector(`[data-stream="${CSS.escape(name)}"]`)?.remove();
    const notice = notices.appendChild(document.createElement("p"));
    notice.dataset.stream = name;
    notice.textContent = `Stopping ${name}…`;
    try {
      await requestJson(`/v1/streams/${name}/stop`, "POST", { ban_s: banS });
      notice.textContent = `${name} is stopped${banS > 0 ? " and banned" : ""}.`;
      setTimeout(notice.remove.bind(notice), SUCCESS_NOTICE_LIFETIME_MS);
    } catch (error) {
      const outcome =
        error instanceof RefusalError ? "has failed" : "is not confirmed, and may take effect";
      notice.textContent = `The stop of ${name} ${outcome}: ${describeError(error)} `;
      notice.className = "warning";
      const button = notice.appendChild(document.createElement("button"));
      button.textContent = "Dismiss";
      button.addEventListener("click", notice.remove.bind(notice));
      if (error instanceof ForbiddenError) {
        this.onForbidden();
      }
    }
  }
}
