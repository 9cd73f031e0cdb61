# Bundles the TypeScript sources and embeds the result, with the static files, in a library.
find_program(ESBUILD esbuild REQUIRED)
file(GLOB script_sources CONFIGURE_DEPENDS *.ts client/*.ts client/last_mile/*.ts
     player/*.ts player/h264/*.ts
     pages/*.ts dashboard/*.ts)
file(GLOB static_assets CONFIGURE_DEPENDS pages/*.html pages/*.css pages/*.svg dashboard/*.html
     dashboard/*.css dashboard/*.svg ${PROJECT_SOURCE_DIR}/docs/openapi.json)

set(entry_points zephyr.ts transport_worker.ts pages/index.ts pages/watch.ts pages/publish.ts
    pages/feed.ts dashboard/dashboard.ts)
list(TRANSFORM entry_points REPLACE "^(.*/)?(.*)\\.ts$" "${CMAKE_CURRENT_BINARY_DIR}/\\2.js"
     OUTPUT_VARIABLE bundles)

add_custom_command(
  OUTPUT web_assets.cpp
  BYPRODUCTS ${bundles}
  COMMAND ${ESBUILD} ${entry_points} --bundle --format=esm --target=es2022 --log-level=warning
          --entry-names=[name] --outdir=${CMAKE_CURRENT_BINARY_DIR}
  COMMAND ${CMAKE_COMMAND} "-DASSETS=${bundles};${static_assets}"
          -DOUTPUT=${CMAKE_CURRENT_BINARY_DIR}/web_assets.cpp -P embed_assets.cmake
  DEPENDS ${script_sources} ${static_assets} embed_assets.cmake
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)
add_library(zephyr_web_assets STATIC web_assets.cpp)
target_include_directories(zephyr_web_assets PUBLIC ${PROJECT_SOURCE_DIR}/src)
