import typescriptEslint from "typescript-eslint";

export default typescriptEslint.config({
  files: ["**/*.ts"],
  ignores: ["dist/**"],
  extends: [typescriptEslint.configs.strictTypeChecked],
  languageOptions: { parserOptions: { projectService: true } },
  rules: {
    "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
  },
});
