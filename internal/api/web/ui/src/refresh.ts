import type { Answer, Question } from "./api";

/** How long a panel waits for the one before it to bring a snapshot, before it asks for one too. */
const HEAD_START_MS = 250;

/**
 * Answers the questions on one snapshot and one range: those of the first answer. Normally that is the first
 * question's. A panel that fails or is slow must not hold up the rest, so the next one starts without it, and
 * whichever loses the race asks again.
 */
export function askTogether(
  questions: Question[],
  ask: (question: Question, index: number) => Promise<Answer>,
): Promise<Answer>[] {
  let first: Answer | undefined;
  let turn: Promise<unknown> = Promise.resolve();
  let announce = () => {};
  const announced = new Promise<void>((resolve) => {
    announce = resolve;
  });

  const answer = async (question: Question, index: number): Promise<Answer> => {
    if (!first) {
      const own = await ask(question, index);
      first ??= own;
      announce();
      const { start, end } = first.asked;
      if (own.snapshot === first.snapshot && own.asked.start === start && own.asked.end === end) return own;
    }
    return ask({ ...question, snapshot: first.snapshot, ...first.asked }, index);
  };

  return questions.map((question, index) => {
    const started = Promise.race([turn, announced]);
    const result = started.then(() => answer(question, index));
    const overdue = started.then(() => new Promise((resolve) => setTimeout(resolve, HEAD_START_MS)));
    turn = Promise.race([result.catch(() => {}), overdue]);
    return result;
  });
}
