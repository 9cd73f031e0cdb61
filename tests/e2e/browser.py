"""Drives headless Chromium, for the browser tests and benchmarks."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

CHROMIUM_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--window-size=1500,1000",
    "--allow-loopback-in-peer-connection",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--use-fake-device-for-media-stream",
    "--use-fake-ui-for-media-stream",
]


class Browser(webdriver.Chrome):
    """Uses the chromium and chromedriver on PATH. Leaving its context ends both."""

    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for argument in CHROMIUM_ARGUMENTS + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(argument)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        super().__init__(options=options, service=Service(shutil.which("chromedriver")))

    def select_element(self, selector):
        return self.find_element(By.CSS_SELECTOR, selector)

    def read_texts(self, selector):
        """Return the text of every match, from one consistent state of the page."""
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return self.execute_script(script, selector)

    def list_script_errors(self):
        """Return uncaught exceptions and policy violations, but not failed requests."""
        return [
            entry
            for entry in self.get_log("browser")
            # A worker's failed requests have another source.
            if entry["source"] != "network"
            and not ("transport_worker.js" in entry["message"] and "net::ERR_" in entry["message"])
        ]
