// The list of saved boards, to search, open and delete them.
import { mayPass, RETRY_SECONDS } from "./api";
import { button, element } from "./dom";
import { plainly } from "./explain";
import { type Board, deleteBoard, isNamed, lastChange, listBoards } from "./saved";
import { Sheet } from "./sheet";
import { boardLink, formatView, parseView } from "./view";

const MAX_ROWS = 200;

export function openLibrary(deleted: () => void): void {
  const search = element("input", {
    type: "search",
    ariaLabel: "Search boards",
    placeholder: "Search titles and owners",
  });
  const list = element("ul", { className: "boards" });
  const sheet = new Sheet("Boards", [search, list], {
    "New board": () => {
      sheet.close();
      location.assign(formatView(parseView("")));
    },
  });
  let running = new AbortController();

  async function run(): Promise<boolean> {
    running.abort();
    running = new AbortController();
    const { signal } = running;
    const rows = await listBoards(search.value, signal).then(rowsOf, (error) => {
      if (mayPass(error)) setTimeout(() => !signal.aborted && list.isConnected && run(), RETRY_SECONDS * 1000);
      return [element("li", {}, plainly(error))];
    });
    if (!signal.aborted) list.replaceChildren(...rows);
    return !signal.aborted;
  }

  function rowsOf(boards: Board[]): HTMLElement[] {
    if (boards.length === 0) return [element("li", {}, search.value ? "No board found." : "No board is saved yet.")];
    const rows = boards.slice(0, MAX_ROWS).map(row);
    return boards.length > MAX_ROWS ? [...rows, element("li", {}, "There are more. Narrow the search.")] : rows;
  }

  function row(board: Board): HTMLElement {
    const link = element("a", { href: boardLink(board.id), onclick: () => sheet.close() }, board.title);
    const facts = [isNamed(board.owner) && board.owner, board.public && "public", `changed ${lastChange(board)}`]
      .filter(Boolean)
      .join(" · ");
    const remove = button("Delete", "", () => confirmDeleting(board));
    Object.assign(remove, { ariaLabel: `Delete ${board.title}`, hidden: !board.editable });
    return element("li", {}, element("div", {}, link, element("small", {}, facts)), remove);
  }

  function confirmDeleting(board: Board): void {
    const question = new Sheet("Delete the board?", [element("p", {}, `“${board.title}” will be gone for everyone.`)], {
      Delete: async () => {
        await deleteBoard(board).finally(run);
        question.close();
        search.focus();
        deleted();
      },
    });
  }

  search.oninput = run;
  search.onkeydown = async (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    if (await run()) list.querySelector("a")?.click();
  };
  run();
}
