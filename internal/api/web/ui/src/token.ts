// The API token. It is kept for the life of the tab, and never put in the URL.
import { byId } from "./dom";
import { hasProvider, returnFromProvider, visitProvider } from "./provider";

const KEY = "shardline-token";
/** Keeps the link that was open before the user signed in. */
const LINK_KEY = "shardline-link";
/** Marks the entry of the history that a sign-out loads afresh. */
const SIGNED_OUT = "signed out";
let asking: Promise<boolean> | undefined;
let failedVisit: string | undefined;
/** Takes away all that was read with the token before. */
let changed = () => {};

export function currentToken(): string | null {
  return sessionStorage.getItem(KEY);
}

/** Keeps or forgets a token. Without one, the user has declined, and only the button asks again. */
function settle(token: string | undefined): void {
  if (token && sessionStorage.getItem(LINK_KEY) === null) sessionStorage.setItem(LINK_KEY, location.hash);
  if (token) sessionStorage.setItem(KEY, token);
  else sessionStorage.removeItem(KEY);
  byId("ask-token").hidden = Boolean(token);
  byId("sign-out").hidden = !token;
}

/** Takes the token of a visit to the identity provider. If that has failed, the next dialog says why. */
export async function finishSignIn(): Promise<void> {
  try {
    const token = await returnFromProvider();
    if (token) settle(token);
  } catch (error) {
    failedVisit = (error as Error).message;
  }
}

async function offerProvider(): Promise<void> {
  const button = byId("single-sign-on");
  button.onclick = () => visitProvider().catch((error: Error) => byId("token-hint").replaceChildren(error.message));
  button.hidden = !(await hasProvider());
}

/** Loads the page afresh, so that no part of it can keep what the user read, typed or opened. */
function signOut(): void {
  const link = sessionStorage.getItem(LINK_KEY) ?? "";
  document.documentElement.hidden = true;
  settle(undefined);
  for (const storage of [sessionStorage, localStorage]) {
    for (const key of Object.keys(storage)) if (key.startsWith("shardline-")) storage.removeItem(key);
  }
  history.replaceState(SIGNED_OUT, "", location.pathname + link);
  location.reload();
}

/** Sets up the buttons that sign in and out. onChange is called after a sign-in, and when a refused token has gone. */
export function offerSignIn(onChange: () => void): void {
  changed = onChange;
  byId("sign-out").hidden = !currentToken();
  byId("sign-out").onclick = signOut;
  if (history.state === SIGNED_OUT && !currentToken()) settle(undefined);
  // Back may bring a page that the browser has kept whole from before a sign-out.
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  byId("ask-token").onclick = async () => {
    byId("ask-token").hidden = true;
    if (await replaceToken(currentToken())) changed();
  };
}

/** Asks for a token to replace the refused one, once for all waiting requests. It is false if the user declines. */
export function replaceToken(refused: string | null): Promise<boolean> {
  if (!byId("ask-token").hidden) return Promise.resolve(false);
  if (currentToken() !== refused) return Promise.resolve(true);
  asking ??= new Promise((resolve) => {
    const dialog = byId<HTMLDialogElement>("sign-in");
    const input = byId<HTMLInputElement>("token");
    let given: string | undefined;
    byId("token-hint").textContent =
      failedVisit ?? (refused ? "That token was refused." : "Enter a token that may read.");
    failedVisit = undefined;
    offerProvider();
    byId("token-form").onsubmit = (event) => {
      event.preventDefault();
      given = input.value.trim();
      dialog.close();
    };
    byId("cancel-sign-in").onclick = () => dialog.close();
    dialog.onclose = () => {
      input.value = "";
      asking = undefined;
      settle(given);
      resolve(given !== undefined);
      if (refused) changed();
    };
    dialog.showModal();
  });
  return asking;
}
