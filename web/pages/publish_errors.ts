import { describeError } from "./dom";

/** By a part of the error's name or message. */
const REMEDIES: [RegExp, string][] = [
  [/NotAllowedError/, "Allow the camera and the microphone for this site, then try again."],
  [/NotFoundError|OverconstrainedError/, "Connect a camera and a microphone, then try again."],
  [/NotReadableError/, "Close other programs that use the camera, then try again."],
  [/token/i, "Enter the publish token of this stream."],
  [
    /quorum|registrar/i,
    "This edge is cut off from its region. Try again soon, or at another edge.",
  ],
  [/fetch|connection/i, "Check your network connection, then try again."],
];

/** Returns what failed and, if that is known, what the broadcaster can do. */
export function explainPublishError(error: unknown): string {
  const remedy = REMEDIES.find(([pattern]) => pattern.test(String(error)))?.[1] ?? "";
  return `Not live: ${describeError(error).trim().replace(/\.$/, "")}. ${remedy}`.trim();
}
