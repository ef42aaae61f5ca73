// What becomes of a view when a variable is added, set or removed.
import { fetchLabels, fetchValues, mayPass } from "./api";
import { suggestNames } from "./discover";
import { bind, chosen, fill, loosen, matchersOnLabels, namedValue, type Variables, withSelectors } from "./variables";
import type { View } from "./view";
import { allWith } from "./words";

const { signal } = new AbortController();

/** Makes a panel's text follow variables. A selector that cannot be looked up stays, and its panel says why. */
export function bindToLabels(text: string, labels: string[], board?: string): Promise<string> {
  return bind(text, labels, (selector) => labelsToFollow(selector, labels).catch(unlessPassing), board);
}

/** Leaves out the labels that a selector's own matchers settle, as a mast does its site. Under any other value it would match nothing. */
async function labelsToFollow(text: string, labels: string[]): Promise<string[]> {
  const present = (await fetchLabels([text], signal, "all")).filter((label) => labels.includes(label));
  const name = /^[\w:]+/.exec(text)?.[0];
  if (!name || matchersOnLabels(text).length === 0) return present;
  const count = async (label: string, within: string) =>
    (await fetchValues(label, [within], 2, signal, "all")).values.length;
  const follows = async (label: string) => (await count(label, text)) > 1 || (await count(label, name)) < 2;
  const verdicts = await Promise.all(present.map(follows));
  return present.filter((_, i) => verdicts[i]);
}

function unlessPassing(error: unknown): string[] {
  if (mayPass(error)) throw error;
  return [];
}

const firstNamed = (view: View, label: string) =>
  [...view.panels.map(({ text }) => text), ...view.panels.map(({ band = "" }) => band)]
    .map((text) => namedValue(text, label))
    .find(Boolean) ?? "";

/** Sets some variables. The panels follow those that are new. */
async function withVariables(view: View, variables: Variables): Promise<Partial<View>> {
  const added = [...variables.keys()].filter((label) => !view.variables.has(label));
  const named = new Map(added.map((label) => [label, firstNamed(view, label)]));
  const labels = added.length > 0 ? [...variables.keys()] : [];
  const board = view.panels.map(({ text }) => text).join("; ");
  const panels = view.panels.map(async (panel) => ({
    // A band or a mast is not narrowed to the turbine.
    ...withSelectors(panel, (text) => loosen(text, named)),
    text: await bindToLabels(loosen(panel.text, named), labels, board),
    states: panel.states && (await bindToLabels(loosen(panel.states, named), labels)),
    only: "",
  }));
  return { variables, panels: await Promise.all(panels) };
}

/** A new variable begins with the value that a panel names, or else with all. */
export function addVariable(view: View, label: string): Promise<Partial<View>> {
  return withVariables(view, new Map([...view.variables, [label, firstNamed(view, label)]]));
}

/** The panels keep the value that it had. */
export function removeVariable(view: View, label: string): Partial<View> {
  const last = new Map([[label, view.variables.get(label)!]]);
  return {
    variables: new Map([...view.variables].filter(([other]) => other !== label)),
    panels: view.panels.map((panel) => ({
      ...withSelectors(panel, (text) => fill(text, last)),
      text: fill(panel.text, last),
    })),
  };
}

/** Some variables, and the view's others. One that does not go with them, such as another site, takes the first value that does. */
export async function agreeingWith(view: View, given: Variables): Promise<Variables> {
  const agreed = new Map(given);
  for (const [label, old] of view.variables) {
    if (given.has(label) || !old) continue;
    const first = async (within: Iterable<[string, string]>) =>
      (await fetchValues(label, [allWith(chosen(within))], 1, signal)).values[0];
    agreed.set(label, (await first([...agreed, [label, old]])) ?? (await first(agreed)) ?? old);
  }
  return agreed;
}

export async function setVariables(view: View, given: Variables): Promise<Partial<View>> {
  const agreed = await agreeingWith(view, given);
  const isNew = [...given.keys()].some((label) => !view.variables.has(label));
  return withVariables(view, new Map([...(isNew ? given : []), ...view.variables, ...agreed]));
}

/** Turns a view to a place in the tree. One with no panels gets some. */
export async function goTo(view: View, place: Variables): Promise<Partial<View>> {
  if (view.panels.length > 0) return setVariables(view, place);
  const texts = await suggestNames(allWith(chosen(place)), signal);
  return withVariables({ ...view, variables: new Map(), panels: texts.map((text) => ({ text })) }, place);
}
