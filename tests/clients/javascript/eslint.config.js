import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { ignores: ["shop_page.js"], languageOptions: { globals: globals.node } },
  { files: ["shop_page.js"], languageOptions: { globals: globals.browser } },
];
