// Boards as the cluster keeps them.
import { callJSON, refusedAs } from "./api";
import { formatView, parseView, VARIABLE, type View } from "./view";

export interface Draft {
  title: string;
  /** The page keeps a link's fragment here. Other programs may keep anything. */
  view?: { link?: unknown } | null;
  public: boolean;
  /** The one that was edited, or 0 for a new board. */
  version: number;
}

export interface Board extends Draft {
  id: string;
  /** These two are empty unless it is editable. */
  owner: string;
  changed_by: string;
  changed_at: string;
  editable: boolean;
}

const pathOf = (id: string) => `boards/${encodeURIComponent(id)}`;

export async function listBoards(search: string, signal: AbortSignal): Promise<Board[]> {
  const path = `boards?${new URLSearchParams({ search })}`;
  return (await callJSON<{ boards: Board[] }>("GET", path, undefined, signal)).boards;
}

/** It is undefined if it is gone, or not shown to this user. */
export function fetchBoard(id: string, signal?: AbortSignal): Promise<Board | undefined> {
  return callJSON<Board>("GET", pathOf(id), undefined, signal).catch((error) => {
    if (!refusedAs(error, "not_found")) throw error;
    return undefined;
  });
}

/** It may be repeated after a lost answer: a board that already is like the draft is no conflict. */
export async function saveBoard(id: string, draft: Draft): Promise<Board> {
  const content = (of: Draft) => ({ title: of.title, view: of.view, public: of.public });
  try {
    return await callJSON<Board>("PUT", pathOf(id), { ...content(draft), version: draft.version });
  } catch (error) {
    const there = refusedAs(error, "conflict") && (await fetchBoard(id));
    if (there && JSON.stringify(content(there)) === JSON.stringify(content(draft))) return there;
    throw error;
  }
}

export const deleteBoard = ({ id, version }: Board) => callJSON("DELETE", `${pathOf(id)}?version=${version}`);

export const newID = () => [...crypto.getRandomValues(new Uint32Array(3))].map((n) => n.toString(36)).join("");

/** What is saved of a view, beside its title. Colours are left out, since the page changes them unasked. */
export function linkOf(view: View): string {
  const panels = view.panels.map((panel) => ({ ...panel, colors: "" }));
  return formatView({ ...view, panels, board: "", version: 0, title: "" });
}

/** A board's view. The pairs of a fragment, such as a range or a variable, overrule its own. */
export function viewOf(board: Board, fragment = ""): View {
  const link = board.view?.link;
  const pairs = new URLSearchParams(typeof link === "string" ? link.replace(/^#/, "") : "");
  const given = [...new URLSearchParams(fragment.slice(1))];
  // With another value of a variable, the panels have other series.
  if (given.some(([key, value]) => key.startsWith(VARIABLE) && (pairs.get(key) ?? value) !== value))
    pairs.delete("only");
  for (const [key, value] of given) {
    // No panel follows a variable that the board lacks, so its box would mislead.
    if (pairs.has(key) || !key.startsWith(VARIABLE)) pairs.set(key, value);
  }
  return { ...parseView(String(pairs)), board: board.id, version: board.version, title: board.title.trim() };
}

/** In a cluster without tokens, nobody has a name. */
export const isNamed = (user: string) => user !== "" && user !== "(no token)";

export function lastChange({ changed_by, changed_at }: Board): string {
  const at = new Date(changed_at).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
  return isNamed(changed_by) ? `by ${changed_by} on ${at}` : `on ${at}`;
}
