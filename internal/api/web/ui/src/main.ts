import { Dashboard } from "./dashboard";

for (const place of document.querySelectorAll(".origin")) place.textContent = location.origin;
new Dashboard().start();
