// Says how long a panel's values hold, and asks where nobody has said.
import { button, element } from "./dom";
import { storeHolds } from "./fields";
import { describeHolds, type Hold, isUnknown, type Limit, parseLimit } from "./holds";
import { group, Sheet } from "./sheet";
import type { Doubt } from "./subject";

/** Takes the limits that the panel must keep, by name. There are none if the cluster has stored them. */
export type Answered = (kept: Map<string, Limit>) => void;

export interface Holding {
  holds?: Hold[];
  doubt?: Doubt;
  bandDoubt?: Doubt;
}

const distinct = (holds: Hold[]) => holds.filter(({ name }, i) => holds.findIndex((one) => one.name === name) === i);
const namesOf = (holds: Hold[]) => new Intl.ListFormat("en-GB").format(holds.map(({ name }) => name));

/** The lines under a chart. They keep their buttons, and so the focus, through refreshes. */
export class HoldNotes {
  private readonly shortfall = element("span");
  private readonly limits = element("span");
  private readonly setButton = button("Set a hold", "Say how long a state lasts", () =>
    askForHolds(this.states, this.answered),
  );
  readonly question = element(
    "p",
    { className: "question", hidden: true },
    this.shortfall,
    button("Say how long", "Say how long these values hold", () => askForHolds(this.numbers, this.answered)),
  );
  readonly key = element("p", { className: "note holds", hidden: true }, this.limits, this.setButton);
  /** Those to ask about. */
  private numbers: Hold[] = [];
  private states: Hold[] = [];

  constructor(private readonly answered: Answered) {}

  show({ holds = [], doubt, bandDoubt }: Holding): void {
    this.numbers = distinct([...(doubt?.holds ?? []), ...(bandDoubt?.holds ?? [])]);
    this.states = distinct(holds.filter((hold) => hold.isState && isUnknown(hold)));
    const worst = doubt ?? bandDoubt;
    this.question.hidden = !worst;
    this.shortfall.textContent = worst
      ? describeDoubt(worst, doubt ? "points" : "points of the band", this.numbers)
      : "";
    const endless = `No hold is set for ${namesOf(this.states)}, so a state lasts through any silence.`;
    this.limits.textContent = `${describeHolds(distinct(holds))} ${this.states.length > 0 ? endless : ""}`.trim();
    this.setButton.hidden = this.states.length === 0;
    this.key.hidden = this.limits.textContent === "";
  }
}

function describeDoubt({ points }: Doubt, what: string, holds: Hold[]): string {
  const share = points
    ? `${points.dropped.toLocaleString("en")} of ${points.total.toLocaleString("en")} ${what}`
    : "the time between points";
  return `This leaves out ${share}, as nobody has said how long the values of ${namesOf(holds)} hold.`;
}

/** Neither choice is made beforehand, since only the user knows. */
function choiceFor(hold: Hold, index: number) {
  const radio = () => element("input", { type: "radio", name: `hold-${index}` });
  const [forever, limited] = [radio(), radio()];
  const length = element("input", { placeholder: "Such as 10m", ariaLabel: `Hold of ${hold.name}`, spellcheck: false });
  length.oninput = () => {
    limited.checked = true;
  };
  const root = group(
    hold.name === hold.field ? hold.name : `${hold.name}, which is ${hold.field}`,
    element("label", { className: "check" }, forever, "Until the next value, as it is sent only on change"),
    element("label", { className: "check" }, limited, "At most", length, "and a longer silence is an outage"),
  );
  const read = (): Limit | undefined => {
    if (forever.checked) return "forever";
    return limited.checked ? parseLimit(length.value.replaceAll(" ", "")) : undefined;
  };
  return { hold, root, read };
}

function askForHolds(holds: Hold[], answered: Answered): void {
  const choices = holds.map(choiceFor);
  const limitsBy = (key: "name" | "field") => {
    const limits = new Map<string, Limit>();
    for (const { hold, read } of choices) {
      const limit = read();
      if (limit !== undefined) limits.set(hold[key], limit);
    }
    if (limits.size === 0) throw new Error("Choose an answer first.");
    return limits;
  };
  const finish = (kept: Map<string, Limit>) => {
    sheet.close();
    answered(kept);
  };
  const hint =
    "A stored hold is for that field of every device, on all boards and in all queries. Only an admin can store one. " +
    "Anyone else's answer is kept in this panel's Hold.";
  const content = [
    element("div", { className: "choices" }, ...choices.map(({ root }) => root)),
    element("p", {}, hint),
  ];
  const sheet: Sheet = new Sheet("How long does a value hold?", content, {
    Store: async () => finish((await storeHolds(limitsBy("field"))) ? new Map() : limitsBy("name")),
    "Only in this panel": () => finish(limitsBy("name")),
  });
}
