// The API token. It is kept for the life of the tab, and never put in the URL.
import { byId } from "./dom";

const KEY = "shardline-token";
let asking: Promise<boolean> | undefined;

export function currentToken(): string | null {
  return sessionStorage.getItem(KEY);
}

/** Once the user has declined, only the button asks again. It then calls signedIn. */
export function offerSignIn(signedIn: () => void): void {
  byId("ask-token").onclick = async () => {
    byId("ask-token").hidden = true;
    if (await replaceToken(currentToken())) signedIn();
  };
}

/** Asks for a token to replace the refused one, once for all waiting requests. It is false if the user declines. */
export function replaceToken(refused: string | null): Promise<boolean> {
  if (currentToken() !== refused) return Promise.resolve(true);
  if (!byId("ask-token").hidden) return Promise.resolve(false);
  asking ??= new Promise((resolve) => {
    const dialog = byId<HTMLDialogElement>("sign-in");
    const input = byId<HTMLInputElement>("token");
    let given = false;
    byId("token-hint").textContent = refused ? "That token was refused." : "Enter its read token.";
    byId("token-form").onsubmit = (event) => {
      event.preventDefault();
      sessionStorage.setItem(KEY, input.value.trim());
      given = true;
      dialog.close();
    };
    dialog.onclose = () => {
      input.value = "";
      asking = undefined;
      byId("ask-token").hidden = given;
      resolve(given);
    };
    dialog.showModal();
  });
  return asking;
}
