// Signing in at the cluster's identity provider. The tab keeps the visit while it is away, so only it can finish that.
const KEY = "shardline-visit";

interface Visit {
  url: string;
  state: string;
}

async function call<T>(body?: object): Promise<T> {
  const response = await fetch("api/v1/sign-in", body && { method: "POST", body: JSON.stringify(body) });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  return answer;
}

export async function hasProvider(): Promise<boolean> {
  return (await call<{ single_sign_on: boolean }>().catch(() => undefined))?.single_sign_on ?? false;
}

/** Leaves the page for the provider's. */
export async function visitProvider(): Promise<void> {
  const visit = await call<Visit>({ redirect_uri: location.origin + location.pathname });
  sessionStorage.setItem(KEY, JSON.stringify({ visit, view: location.hash }));
  location.assign(visit.url);
}

/** Returns the token that a visit has brought, if the tab is back from one, and puts back the view that it had. */
export async function returnFromProvider(): Promise<string | undefined> {
  const [reply, kept] = [new URLSearchParams(location.search), sessionStorage.getItem(KEY)];
  if (!reply.has("state")) return undefined;
  const { visit, view }: { visit?: Visit; view?: string } = JSON.parse(kept ?? "{}");
  sessionStorage.removeItem(KEY);
  history.replaceState(null, "", location.pathname + (view ?? location.hash));
  if (reply.get("state") !== visit?.state) throw new Error("That sign-in did not begin in this tab.");
  const code = reply.get("code");
  if (!code) throw new Error(`The identity provider says: ${reply.get("error_description") ?? reply.get("error")}`);
  return (await call<{ token: string }>({ ...visit, code })).token;
}
