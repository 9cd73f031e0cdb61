import { cloneTemplate, getElement, setText } from "../pages/dom";
import type { Hop } from "./admin_client";
import { KeyedChildren, isTargeted } from "./keyed_children";
import { type LinkSummary, formatMeasurements, getLinkKey } from "./link_summary";

const STATES_BY_SEVERITY = ["down", "withheld", "unknown", "busy", "lossy", "up"];

/** By column; each puts the worst link first. */
const COMPARATORS: ((left: LinkSummary, right: LinkSummary) => number)[] = [
  (left, right) => left.key.localeCompare(right.key),
  (left, right) => STATES_BY_SEVERITY.indexOf(left.state) - STATES_BY_SEVERITY.indexOf(right.state),
  (left, right) => right.delayMs - left.delayMs,
  (left, right) => right.lossPercent - left.lossPercent,
  (left, right) => right.utilization - left.utilization,
];

/** Lists the links, with a button that cuts or restores each. */
export class LinkTable {
  private readonly rows: KeyedChildren<LinkSummary, HTMLElement>;
  private readonly body = getElement("#links tbody", HTMLElement);
  private readonly filterInput = getElement("#filter", HTMLInputElement);
  private readonly headers = [...document.querySelectorAll("#links th:has(button)")];
  private sortColumn = 1;
  private appliedFilter = "";

  constructor(
    onToggle: (key: string) => void,
    private readonly onViewChange: () => void,
  ) {
    this.filterInput.addEventListener("input", onViewChange);
    // A notice that appeared above the table would move another link's button under the pointer.
    const overview = getElement("#overview", HTMLElement);
    this.body.addEventListener("pointerenter", () => {
      overview.style.flex = `0 0 ${overview.getBoundingClientRect().height}px`;
    });
    this.body.addEventListener("pointerleave", () => {
      overview.style.flex = "";
    });
    for (const [column, header] of this.headers.entries()) {
      header.addEventListener("click", () => {
        this.sortColumn = column;
        onViewChange();
      });
    }
    this.rows = new KeyedChildren(
      this.body,
      (link) => link.key,
      (link) => {
        const row = cloneTemplate("#link-row");
        row.dataset.link = link.key;
        getElement("button", HTMLButtonElement, row).addEventListener("click", () => {
          onToggle(link.key);
        });
        return row;
      },
    );
  }

  showOnlyLinks(keys: string[]): void {
    this.filterInput.value = keys.join(" ");
    this.onViewChange();
  }

  drawLinks(links: LinkSummary[], hops: Hop[], canApplyFaults: boolean): void {
    const treeKeys = new Set(hops.map(getLinkKey));
    const words = this.filterInput.value.toLowerCase().match(/[^\s,]+/g) ?? [""];
    // Rows that moved or vanished under the pointer would make a click cut another link.
    const holdsRows = isTargeted(this.body) && this.appliedFilter === this.filterInput.value;
    this.appliedFilter = this.filterInput.value;
    const drawRow = (row: HTMLElement, link: LinkSummary): void => {
      if (!holdsRows) {
        row.hidden = !words.some(
          (word) => link.key.toLowerCase().includes(word) || link.state === word,
        );
      }
      row.dataset.state = link.state;
      row.classList.toggle("in-tree", treeKeys.has(link.key));
      [link.sites.join(" – "), link.state, ...formatMeasurements(link)].forEach((text, index) => {
        setText(`td:nth-child(${index + 1})`, text, row);
      });
      const button = getElement("button", HTMLButtonElement, row);
      button.hidden = !canApplyFaults || link.state === "unknown";
      button.textContent = link.isUsable ? "Cut" : "Restore";
    };
    const retainRow = (row: HTMLElement): void => {
      setText("td:nth-child(2)", "removed", row);
    };
    const sortedLinks = links.toSorted(COMPARATORS[this.sortColumn]);
    this.rows.updateChildren(sortedLinks, drawRow, holdsRows ? retainRow : undefined);
    if (!holdsRows) {
      this.rows.sortChildren();
    }
    for (const [column, header] of this.headers.entries()) {
      header.ariaSort = column === this.sortColumn ? "other" : null;
    }
  }
}
