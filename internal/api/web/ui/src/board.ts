// The board on screen: whether it is saved, and saving and sharing it.
// The URL has the edits together with the version that they began from, so a reload or Back never hides a conflict.
import { refusedAs } from "./api";
import { byId, element } from "./dom";
import { type Board, fetchBoard, lastChange, linkOf, newID, saveBoard, viewOf } from "./saved";
import { titleBox } from "./settings";
import { type Actions, field, Sheet } from "./sheet";
import { boardLink, type View } from "./view";

export const GONE = "This board was deleted, or is not shared with you.";

export class BoardBar {
  /** The latest that is known of a board. Without one, it is gone. */
  private known?: { id: string; board?: Board };

  constructor(
    private readonly current: () => View,
    /** Changes the view with no step that Back undoes. */
    private readonly amend: (settings: Partial<View>) => void,
  ) {
    byId("save").onclick = () => this.offerSaving();
    byId("share").onclick = () => this.offerSharing();
  }

  private get saved(): Board | undefined {
    return this.known?.id === this.current().board ? this.known.board : undefined;
  }

  opened(board: Board): void {
    this.known = { id: board.id, board };
  }

  show(): void {
    const { board, version } = this.current();
    this.draw();
    if (this.known?.id !== board || version > (this.saved?.version ?? version)) this.refresh();
  }

  /** Looks for a newer version. If that fails, saving still finds it. */
  refresh(): void {
    const { board } = this.current();
    if (board) this.fetch(board).catch(() => undefined);
  }

  private async fetch(id: string): Promise<Board | undefined> {
    const board = await fetchBoard(id);
    const overtaken = board && this.saved && board.version < this.saved.version;
    if (id === this.current().board && !overtaken) this.known = { id, board };
    this.draw();
    return board;
  }

  private get edited(): boolean {
    const [view, saved] = [this.current(), this.saved && viewOf(this.saved)];
    return !saved || view.title !== saved.title || linkOf(view) !== linkOf(saved);
  }

  private draw(): void {
    const { title } = this.current();
    document.title = title ? `${title} · Shardline` : "Shardline";
    Object.assign(byId("board-title"), { textContent: title || "Untitled board", title });
    byId("board-state").replaceChildren(...this.state());
  }

  private state(): (string | Node)[] {
    const [view, { saved }] = [this.current(), this];
    if (!saved) return view.board && this.known?.id === view.board ? [GONE] : [];
    if (saved.version !== view.version) {
      return [`Changed ${lastChange(saved)}. `, element("a", { href: boardLink(saved.id) }, "Open the latest")];
    }
    return [this.edited ? "Unsaved changes" : saved.editable ? "Saved" : "Read-only"];
  }

  private offerSaving(): void {
    const view = this.current();
    const title = Object.assign(titleBox(view.title), { required: true, pattern: ".*\\S.*" });
    const put = async (id: string, version: number, shared: boolean) => {
      const draft = { title: title.value.trim(), view: { link: linkOf(view) }, public: shared, version };
      const board = await saveBoard(id, draft);
      sheet.close();
      if (this.current().board !== view.board) return;
      this.known = { id, board };
      this.amend({ board: id, version: board.version, title: board.title });
    };
    const fresh = newID();
    const create = () => put(fresh, 0, false);
    const copy: Actions = { "Save as a copy": create };
    const replace = async (version: number) => {
      try {
        await put(view.board, version, (await this.fetch(view.board))?.public ?? false);
      } catch (error) {
        if (!refusedAs(error, "conflict") && !refusedAs(error, "not_found")) throw error;
        const theirs = await this.fetch(view.board);
        this.amend({ title: title.value.trim() });
        sheet.say(
          `Not saved. ${theirs ? `This board was changed ${lastChange(theirs)}.` : GONE} Your edits are still here.`,
        );
        if (!theirs) return sheet.offer(copy);
        sheet.offer({
          ...copy,
          "Open theirs": () => {
            sheet.close();
            location.assign(boardLink(theirs.id));
          },
          "Replace theirs": () => replace(theirs.version),
        });
      }
    };
    const readOnly = this.saved?.editable === false;
    const hint = readOnly ? [element("p", {}, "You cannot change this board, but you can keep a copy.")] : [];
    const actions = !view.board ? { Save: create } : readOnly ? copy : { Save: () => replace(view.version), ...copy };
    const sheet: Sheet = new Sheet("Save the board", [...hint, field("Title", title)], actions);
  }

  private offerSharing(): void {
    const { saved } = this;
    const kept = saved && viewOf(saved).variables;
    const set = new Map(
      [...this.current().variables].filter(([label, value]) => (kept?.get(label) ?? value) !== value),
    );
    const value = saved ? new URL(boardLink(saved.id, set), location.href).href : location.href;
    const link = element("input", { value, readOnly: true, onfocus: () => link.select() });
    const hint = !saved
      ? "This link holds the whole view. Save the board for a short one that follows its changes."
      : `This link opens the board as it was last saved${set.size > 0 ? ", with the variables as you have set them" : ""}.`;
    const copied = element("p", { role: "status" });
    const content = [field("Link", link), element("p", {}, hint)];
    if (saved) {
      const box = element("input", { type: "checkbox", checked: saved.public, disabled: !saved.editable });
      box.onchange = async () => {
        await sheet.attempt(() => this.publish(saved.id, box.checked));
        box.checked = this.saved?.public ?? false;
      };
      content.push(
        element("label", { className: "check" }, box, "Public"),
        element(
          "p",
          {},
          "Whoever can read all that its owner could may open and change it. If it is public, every other reader sees its titles and selectors too, but only their own data.",
        ),
      );
    }
    const sheet: Sheet = new Sheet("Share the board", [...content, copied], {
      "Copy the link": () => {
        link.select();
        // The newer clipboard API is missing on plain HTTP.
        copied.textContent = document.execCommand("copy") ? "Copied." : "Copy the selected link by hand.";
      },
    });
  }

  /** Changes only who sees a board. Edits of the version before stay edits of this one. */
  private async publish(id: string, shared: boolean): Promise<void> {
    const before = this.saved;
    if (!before) throw new Error(GONE);
    try {
      // If the view and what is known differ in version, the older one gets the conflict.
      const version = Math.min(before.version, this.current().version);
      const board = await saveBoard(id, { ...before, public: shared, version });
      this.known = { id, board };
      if (this.current().board === id && this.current().version === before.version)
        this.amend({ version: board.version });
    } catch (error) {
      const theirs = refusedAs(error, "conflict") && (await this.fetch(id));
      throw theirs ? new Error(`This board was changed ${lastChange(theirs)}. Open the latest first.`) : error;
    }
  }
}
