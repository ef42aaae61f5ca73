// An OpenID Connect provider for the tests, which signs in whoever presses its button.
import { createHash, generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";

const newKey = () => ({ kid: randomUUID(), ...generateKeyPairSync("rsa", { modulusLength: 2048 }) });
const encode = (part: object) => Buffer.from(JSON.stringify(part)).toString("base64url");

export class Provider {
  url = "";
  /** What is wrong with the tokens that it issues. */
  flaw: { claims?: object; signature?: "none" | "foreign" } = {};
  lifeSeconds = 3600;
  private key = newKey();
  /** Made ahead, as that can take longer than a node waits for a token. */
  private readonly foreignKey = newKey();
  private readonly visits = new Map<string, URLSearchParams>();
  private readonly server = createServer((request, response) => this.serve(request, response));

  async start(): Promise<void> {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  stop(): void {
    this.server.close().closeAllConnections();
  }

  rotate(): void {
    this.key = newKey();
  }

  private issue(nonce: string | null): string {
    const { claims, signature } = this.flaw;
    const exp = Math.floor(Date.now() / 1000) + this.lifeSeconds;
    const head = encode({ alg: signature === "none" ? "none" : "RS256", kid: this.key.kid });
    const body = encode({ iss: this.url, aud: "shardline", sub: "ann", groups: ["north"], exp, nonce, ...claims });
    const { privateKey } = signature === "foreign" ? this.foreignKey : this.key;
    const proof = sign("sha256", Buffer.from(`${head}.${body}`), privateKey).toString("base64url");
    return `${head}.${body}.${signature === "none" ? "" : proof}`;
  }

  private async serve(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const { pathname, searchParams } = new URL(request.url ?? "", this.url);
    const json = (body: object, status = 200) =>
      response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(body));
    if (pathname === "/auth") {
      const code = randomUUID();
      this.visits.set(code, searchParams);
      const back = `${searchParams.get("redirect_uri")}?code=${code}&state=${searchParams.get("state")}`;
      response.writeHead(200, { "Content-Type": "text/html" }).end(`<a href="${back}">Let me in</a>`);
    } else if (pathname === "/token") {
      const form = new URLSearchParams(await text(request));
      const visit = this.visits.get(form.get("code") ?? "");
      const challenge = createHash("sha256").update(form.get("code_verifier") ?? "");
      if (visit?.get("code_challenge") !== challenge.digest("base64url")) json({ error: "invalid_grant" }, 400);
      else json({ access_token: "unused", id_token: this.issue(visit.get("nonce")) });
    } else if (pathname === "/keys") {
      json({ keys: [{ ...this.key.publicKey.export({ format: "jwk" }), kid: this.key.kid, alg: "RS256" }] });
    } else {
      const { url } = this;
      json({
        issuer: url,
        authorization_endpoint: `${url}/auth`,
        token_endpoint: `${url}/token`,
        jwks_uri: `${url}/keys`,
      });
    }
  }
}
