// Makes a long list one stop for the Tab key. The arrow keys, Home and End move among its rows.

export class Roving {
  private current?: Element;

  /** rows selects the list's rows, and main the button that each is entered by. */
  constructor(
    private readonly list: HTMLElement,
    private readonly rows: string,
    main = "button",
  ) {
    list.addEventListener("focusin", ({ target }) => {
      this.current = (target as Element).closest(rows) ?? this.current;
      this.update();
    });
    list.addEventListener("keydown", (event) => {
      const all = this.visible();
      const at = all.indexOf(this.current!);
      const next = all[{ ArrowDown: at + 1, ArrowUp: at - 1, Home: 0, End: all.length - 1 }[event.key] ?? -1];
      if (!next) return;
      event.preventDefault();
      next.querySelector<HTMLElement>(main)!.focus();
    });
    new MutationObserver(() => this.update()).observe(list, {
      childList: true,
      subtree: true,
      attributeFilter: ["hidden"],
    });
  }

  private visible(): Element[] {
    return [...this.list.querySelectorAll(this.rows)].filter((row) => !this.list.contains(row.closest("[hidden]")));
  }

  private update(): void {
    const all = this.visible();
    const current = all.find((row) => row === this.current) ?? all[0];
    for (const row of all) {
      for (const button of row.querySelectorAll("button")) button.tabIndex = row === current ? 0 : -1;
    }
  }
}
