// The node that serves the page writes `site.js`.
export const site: { name: string; currency: string | null };
