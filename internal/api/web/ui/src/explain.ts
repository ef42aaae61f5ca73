// Words a failure for someone who reads charts. The node's own message is written for a program's author.
import { Refusal } from "./api";
import { element } from "./dom";
import { Mistake } from "./formulas";

const MOST_NAMED = 5;
const listOf = (items: string[]) => new Intl.ListFormat("en-GB").format(items);
const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));

const BY_CODE: Record<string, string> = {
  "": "Something between this page and the cluster, such as a proxy, refused the request.",
  overloaded: "The cluster is busy.",
  over_budget: "This is more than one panel can hold. Choose fewer series, a shorter range, or longer gaps.",
  snapshot_expired: "Reading took too long.",
  too_large: "This panel's selectors are too long.",
  unauthorized: "Sign in to see this.",
  unavailable: "The cluster did not answer in time.",
};

/** What went wrong, and what to do about it. */
export function plainly(error: unknown): string {
  if (!(error instanceof Refusal)) return messageOf(error);
  if (error.code === "unavailable" && error.message.startsWith("the cluster has only part of backup")) {
    return "A restore from a backup is unfinished, so the cluster has only part of its data.";
  }
  const { silentNodes: nodes } = error;
  if (nodes.length > 0) {
    const more = nodes.length > MOST_NAMED ? [`${nodes.length - MOST_NAMED} more`] : [];
    const [verb, them] = nodes.length > 1 ? ["do", "them"] : ["does", "it"];
    return `${listOf([...nodes.slice(0, MOST_NAMED), ...more])} ${verb} not answer. Start or reconnect ${them}.`;
  }
  if (error.code === "bad_request") {
    // Its message begins with the name of a field, which the user never saw.
    return error.message
      .replace(/^(series(\[\d+\])?|match): /, "")
      .replace(/^series\[\d+\]\./, "")
      .replace(/ is not a valid selector: .*/s, ' cannot be read. Write a name such as power, or power{turbine="T7"}.');
  }
  return BY_CODE[error.code] ?? error.message;
}

/** An option's text, with the mistake marked. */
export function marked({ text, from, to }: Mistake): HTMLElement {
  const mark = element("mark", {}, text.slice(from, to) || "\u00a0");
  return element("code", { className: "mistake" }, text.slice(0, from), mark, text.slice(to));
}

/** What went wrong at more length: a command to run, and the node's own words. */
export function explain(error: unknown): HTMLElement[] {
  const text = plainly(error);
  const parts: HTMLElement[] = [...(error instanceof Mistake ? [marked(error)] : []), element("p", {}, text)];
  if (error instanceof Refusal && error.code === "unavailable") {
    parts.push(element("p", {}, "To see more, run ", element("code", {}, `shardline status --url ${location.origin}`)));
  }
  if (!messageOf(error).endsWith(text)) {
    parts.push(element("details", {}, element("summary", {}, "Details"), messageOf(error)));
  }
  return parts;
}
